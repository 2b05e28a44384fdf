# Checking a coordinator's omissions and evictions

A coordinator that saved steps could omit any other command for ever, and evict running replicas of the stages that do not
validate. Both checks had to keep an honest coordinator under any constant delay, and must not cost members times validators.
The options were weighed on paper, and the last of each table was built. Both checks are objections, so they cannot affect safety.

## Omissions

| Option | Problem |
| --- | --- |
| The engine's pool, with its inclusion timeout | A timeout alone replaces a slow coordinator, and the pool does not know that a removal may wait |
| Every proposer sends every command to all validators | After a regional outage, 800 returning members would dial 80 validators each |
| A term limit | It also replaces honest coordinators, and a revocation waits for the end of the term |
| An overdue command goes to one validator, which relays it | Nothing is sent while commands commit in time |

A command is *mandatory* if it is a proposal, a repeated revocation, a verdict, a candidate, a request for access, or a vote in a draw or
a ratification. A member that has repeated one for 5 s sends it to a random validator, and again after doubling delays. That
validator relays one command every 4 s. Every validator reminds the coordinator of its oldest one at the same interval, and
objects after four reminders **and** twelve blocks. The intervals grow with the timeout margin.

An honest coordinator stays for four reasons:

- The validators send it the command themselves, so a liar cannot tell only them.
- It proposes reminders before its queue, and keeps one for each validator, so a flood does not delay them.
- The deadline counts blocks, which a slow coordinator decides slowly too.
- A validator first applies the command to a copy of its ledger. It drops one without effect, and a removal that the
  [departure rule](departure-rule.md) forbids. For that rule it counts the votes that it receives, because a coordinator can list any
  validator as not live. A removal also gets the eviction timeout.

Each coordinator that is replaced for one command doubles the time of the next, in case these reasons miss a case. A validator that has
received a command from another never relays it, or a candidate that each draw drops would circulate for ever.

## Evictions

| Option | Problem |
| --- | --- |
| A majority of the stage signs each eviction | A stage that has lost its majority could not shrink |
| Every replica sends heartbeats to the validators | Members times validators |
| A replica that is listed as not live protests | All do so after a restart of the run, and the coordinator can withhold that ledger |
| The coordinator tells the validators directly | It can leave out those that would probe, and a cut link would block real evictions |
| The ledger announces the eviction, and `f + 2` validators probe the member | One more entry for each stage with absent replicas |

A member answers a probe with its signature of the announcement's nonce, which the prober passes to all validators. They object to an
eviction that is refuted, or has been announced for less than a quarter of the shrink timeout (3.75 s by default). The coordinator
announces half a shrink timeout before the eviction is due, so the check delays none. Probes continue every 10 s, or else a coordinator
could collect announcements during outages and use them later. A leaving replica signs a request instead, which costs one commit.

A member without contact to a coordinator sends its answer to the validators of stage 0 instead, so one that reaches none of them
[is evicted](bugs/refuting-majority-stops-stage.md).

In the simulator, 15 of 35 replicas failed at once. The validating stages shrank 15.75 to 16.25 s later, and the later stage without a
majority after 16.25 s. The evictions at the full timeout came after 61 s in a validating stage, and after 61.25 s in the later ones.

With 20 real processes, the last of six stages lost three of its five replicas. It shrank after 15.16, 15.23 and 15.20 s without the check, and after
15.13, 15.17 and 15.19 s with it, always under one coordinator. An earlier pair of runs with random victims took 15.2 s without it and 16.0 s with it.
Neither check was run with thousands of nodes.

## Limits

- The coordinator alone still decides on registrations, promotions and work ([open](bugs/coordinator-omits-promotions.md)).
- A replica that is unreachable for the whole refutation period, as during a restart, can be evicted early. It returns by itself.
- A replica that reaches a validator of stage 0 is never evicted, even if its reports do not arrive. The same holds for any validator that votes.
- A coordinator can evict a replica that reaches no correct validator of stage 0.
- A coordinator can delay a removal by omitting the reports of checkpoint files that the departure rule waits for.
