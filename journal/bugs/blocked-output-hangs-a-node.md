# A node hung while its standard output blocked

**Found by** independent testing of f175d61, in the core.

**How it showed.** After Ctrl-S, or on a terminal that nobody read, a voter became unavailable, did not answer `status`
and outlived two SIGTERMs.

**Cause.** The status line was written on the thread that also runs the network, the control socket and the signal
handlers.

**Fix.** `StatusDisplay` writes on a thread of its own, and drops lines while that blocks. The first and last lines of
a node wait for at most 3 s each. The error message of a node that has already stopped still waits for its terminal.

**Test.** `trains_and_leaves_while_its_standard_output_blocks`.

**Cost.** One more thread in a node that shows a status line.
