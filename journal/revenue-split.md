# Paying the hosts

**Problem.** Each charge was divided by all past work. Training dominates that sum for good, so the machines that host a finished
model earn an estimated 0.03% of its revenue, and have no reason to stay.

The options were compared by reasoning. No volunteer's behavior was measured.

| Option | Result |
| --- | --- |
| Let old work decay | Rejected: it needs a clock in the ledger, and pays nothing for an idle spare, which a stage needs to survive departures |
| A second pool of all served tokens | Rejected: a host that has left keeps earning, and a newcomer's rate falls as the run ages |
| Pay the answer's route directly | Adopted for `serving`. The settlement already visits these operators' credits |
| Pay for time held | Rejected: it needs a clock, and a period without revenue has nothing to pay with |
| Pay those who hold a stage when a charge commits | Adopted for `holding`, with a running sum, so that a charge visits no holder |

**Weights.** Both parts use the stage costs of work credit, so one number gives a host's expected share. A stage's holding part is fixed
and divided among its operators, so a stage that loses replicas pays more to each, and more processes of one operator earn nothing.
The holders are compared after every entry, because availability, replica sets, verdicts and contradictions change in many commands.

**Default.** 50, 25 and 25 percent is a judgment. With 640 equal hosts, each gets 1/1,280 of the revenue for hosting, as much as an equal
share of all training earns. Served tokens still count as work, so a run with 100% for `training` divides its revenue as before,
and an imported model without training has recipients for that part. Stored runs keep 100%, because only their founders may change the terms.

**Limits.** A gateway chooses its routes, and so who earns for serving. Availability is reported, not proven.
