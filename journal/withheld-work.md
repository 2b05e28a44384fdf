# Withheld work and misreporting leads

A replica that sent heartbeats but no tensors stalled the run until the founders removed it: every abort gave it the same
work again. So did a lead that dropped its stage's acknowledgements. The options were weighed on paper, and the last was built.

## Finding the withholder

Every replica after it waits too, so a receiver's complaint alone says nothing.

| Option | Problem |
| --- | --- |
| A sender explains why it has not sent | The withholder says that it waits for its input |
| Timeouts that grow along the pipeline, so that the first receiver complains first | 64 hops of several seconds each |
| Signed receipts for every tensor | A signature a tensor, and the withholder withholds its receipts |
| Each replica reports the first result that it lacks, and the coordinator takes the earliest | Either end of that link may be at fault |

That ambiguity is the one of a broken link, so its rule applies: the end with more such links loses its work. A withholder
that blames its sender has two links after the first repair. The diagnosis runs only when the stall timeout has expired,
so it adds no timer that an overloaded run could trip. An awaited replica's own claim of progress no longer postpones that
timeout.

## Missing proofs

I first counted consecutive unanswered challenges. A producer that corrupts half of its results and proves the others would
almost never reach eight. An answer now lowers the score by only a quarter. In a stage of three, a silent checker causes
every third timeout, so the weight is larger there. A sender that refuses to sign inputs would get its honest receiver
quarantined, so that receiver reports it at half the score.

## Leads

A lead that misreports one member leaves no proof, and the others see nothing wrong. But an honest lead loses nothing with
its role, so one objection suffices. It must enter the ledger: a Byzantine lead can claim the lowest demotion count and the
largest group for ever, by which both the members and the coordinator had chosen.

`simulator/tests/scripted/withholding.rs` has each case. None was run on real processes.

## Repetitions

A returning withholder stalled the run for another 30 s. It is now *on probation* for as long as its quarantines have lasted. If it then
blocks a step for 1 s beyond one and a half times the steps in flight, it loses its work without an abort. Replicas name the
result that they lack after 2 s instead of 10 s for that. Every member of stage 0 times the quarantines, so a new coordinator
continues the series. A probation of a whole day was rejected, because every short outage of a home link would then quadruple the next quarantine.

A lead could also *explain* a stall for ever, with a missing input, a long step, split votes, or a quorum that comes and goes. Signed health would cover
only the first, and cost a signature for every heartbeat. Instead, the leads whose reports explain a stall for a whole stall timeout
are replaced, unless they lead more than half of the stages. The timeout then doubles, so a true explanation costs few changes of the lead.
My first version also changed the leads during an honest first step of many minutes, and `status` then briefly called the rotation overdue. A claim of
progress now counts only once the step is unusually long, which is 10 minutes or more while no step has been measured.
