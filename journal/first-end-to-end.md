# The first end-to-end version

The tag `first-end-to-end` is commit `fb299c3014018084e4dee3a25d4d9fc1964b38d1`. Later versions are measured against it.

The first cluster trained and rotated earlier, but this is the first commit that also has the cross-epoch test on live
nodes and the README. Its figures came from it and from its close ancestors:

| Check | Commit | Result |
| --- | --- | --- |
| `peer`, 100 steps, 128 machines | 2bf55ae | 9,546 tokens/s; validation loss 1.4% above the reference |
| `peer`, 100 steps, one machine at a load of about 200 | the tag | 4,218 tokens/s; validation loss 1.7% above the reference |
| `peer`, 11 steps, the same machine when mostly idle | the tag | 11,062, 11,035 and 10,816 tokens/s |
| `dorado`, 640 processes on one AVX2 machine, 12 steps | 1fdda16 | 11,290 tokens/s, 4 rotations |

A build with `lto = "off"` and incremental compilation took 18 s for a step of the default run, nearly all of it in
matrix products. The plain release build took 2 s under a higher load. The cause was not traced, so measure only plain
release builds.
