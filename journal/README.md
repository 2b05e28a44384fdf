# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes
the code of its time; [docs/](../docs) describes the present.

[bugs/](bugs) has one entry for each bug: who found it, its cause, the fix or the failed attempts, and its test.

[details/](details) has the exact rules, timeouts, formats and measurements that the manual omits, with one file for each topic.

## Benchmarks

- [Benchmark runs, goals and misses](benchmark-runs.md)
- [Where the time goes on 640 nodes](time-profile-640-nodes.md)
- [The main job and the limits of consensus on separate machines](limits-on-many-machines.md)
- [Runs on separate machines](separate-machines.md)
- [Power losses under Tendermint](power-losses.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes.md)
- [Headroom at 2,048 nodes](headroom.md)
- [Where a step's time goes](step-latency.md)
- [Where a cluster's CPU time goes](cpu-cost.md)
- [Rehearsal of the 8B model](rehearsal.md)
- [The whole collective at the real size](whole-collective.md)
- [Shares of long steps](interleaved-shares.md)
- [The real shape](real-shape.md)
- [The first end-to-end version](first-end-to-end.md)
- [Component measurements of the first release](first-release-measurements.md)

## Training

- [Only the bubble is stale](partial-staleness.md)
- [Two steps in flight](staleness.md)
- [How many steps in flight](pipeline-depth.md)
- [Dividing a step among replicas](planning.md)
- [Planning for several steps in flight](planning-overlap.md)
- [Where routing and repair are decided](local-repair.md)
- [Tensors of a version that a repair has replaced](replaced-versions.md)
- [Overlapping weight gradients, reduction and update](pipelined-update.md)
- [Optimizer defaults and the cost of orthogonalization](optimizer.md)
- [Data preparation](data-preparation.md)

## Model, rotation and codecs

- [The 8B recipe in half the time](recipe.md)
- [Folding only the boundary](boundary-folds.md)
- [Haar against structured transforms](transforms.md)
- [A balanced 8B configuration](balanced-8b.md)
- [The scale model of the 8B recipe](recipe-small.md)
- [Planning a run](planning-a-run.md)
- [The shifts and the audit](shifts-and-audit.md)
- [Narrow boundaries, and the 8B configuration](narrow-boundary.md)
- [Bit widths, mean removal, entropy coding and narrow boundaries](codecs.md)
- [Whitened, entropy-coded activations and gradients](row-codec.md)
- [A reduction at about 2 bits a value](whitened-reduction.md)

## Kernels, devices and memory

- [A compact stage](compact-stage.md)
- [The boundary between the protocol and the arithmetic](compute-boundary.md)
- [Matrix products](matrix-products.md)
- [Passes of small stages](small-stage-passes.md)
- [bf16 products in training](bf16-training.md)
- [int8 products in training](int8-passes.md)
- [The GPU backend](gpu-backend.md)
- [The memory budget](memory-budget.md)

## Durability and recovery

- [Recovery as a signed restart](signed-restart.md)
- [Verified restarts](verified-restarts.md)
- [Checking offers, tokens and transfer files when they are used](check-at-use.md)
- [The bytes and the time of a join](state-transfer.md)
- [Checkpoints, rollbacks and divergence](checkpoints.md)
- [A recovery must not destroy the model](safe-recovery.md)
- [Evidence for a restart, and forks](restart-evidence.md)
- [Reporting only what a restart cannot lose](confirmed-reports.md)
- [Voters with empty, old and corrupt disks](consensus-disk-recovery.md)
- [Formats that can evolve](evolving-formats.md)

## Control plane

- [Costs that grew with the number of nodes](many-nodes.md)
- [What membership costs at 2,048 nodes](membership-costs.md)
- [Continuing after the loss of a region](lost-regions.md)
- [Naming the bottleneck](bottleneck.md)
- [Commands carry evidence](command-evidence.md)
- [One protocol version](one-protocol-version.md), and [the order of its steps](pending-rule-changes.md)
- [The upgrade from 0.5.0](upgrade-from-endorsed-ledgers.md)
- [Election timing](consensus-elections.md)
- [Tendermint, or signatures on top of Raft](bft-engine.md)
- [The switch to Tendermint: storage, catch-up, restarts and upgrades](tendermint-switch.md)
- [The cost of 80 validators](vote-aggregation.md)
- [Timeouts that adapt across heights](adaptive-timeouts.md)
- [Relays for blocks](block-relays.md)
- [The coordinator's control traffic](control-traffic.md)
- [Empty and old disks](lost-votes.md)
- [A node replaces its history only with proof](history-proofs.md)
- [One rule for departures](departure-rule.md)
- [Tests that the switch changed](switch-tests.md)
- [One committee instead of five quorum protocols](ratifications.md)
- [Dropping old committee changes](committee-compaction.md)
- [Failover on long links](failover.md)
- [Training across a lasting partial partition](reachability.md)
- [Who gets no work](quarantine.md)
- [Slow nodes must not set the pace](stragglers.md)
- [64 processes a core](overload.md)

## Network

- [Why symmetric links idle](full-links.md)
- [The slowest replica, and the limit of whole sequences](step-skew.md)
- [The cycle of fresh microbatches at the real size](fresh-cycle.md)
- [Congestion control and priorities](congestion-control.md)
- [When an uplink's estimate counts as its capacity](uplink-evidence.md)
- [Moving work away from a machine that stalls](pass-delays.md)
- [Why single transfers took seconds](path-windows.md)
- [Retransmissions on lossy links](double-parity.md)
- [Send credits and chunked tensors](send-credits.md)
- [The CPU cost of a packet](packet-cost.md)
- [Plain QUIC beside iroh](plain-quic.md)
- [Reconnection, NAT and the relay](home-networks.md)
- [Which addresses a node dials](dial-policy.md)
- [The link emulator](link-emulator.md)

## Admission and security

- [The draw, pacing and containment](placement.md)
- [Placing volunteers by capacity and region](placement-by-capacity.md)
- [Certificates that survive a Byzantine coordinator](certificates.md)
- [Authenticating the relayed ledger](ledger-authentication.md)
- [Quorums of vetted replicas](vetted-quorums.md)
- [Operators and vetters](operators.md)
- [Applications, and starting short](applications.md)
- [The extraction audit and the default guarded set](extraction-audit.md)
- [Gradients, answers, widths and checkpoints in the audit](audit-sources.md)
- [Changing a run after its genesis](amendments.md)
- [Changing the optimizer, the batch and the data in mid-run](scheduled-changes.md)
- [Proposals with an unknown outcome](proposal-outcomes.md)

## Serving and billing

- [Serving only checked versions](checked-versions.md)
- [Published models](published-models.md)
- [Prefix caches, growing reservations and the queue](prefix-caches.md)
- [Tool calls and JSON](tools-and-json.md)
- [Grammar workers](grammar-workers.md)
- [One renderer for the API and for `prepare`](one-chat-renderer.md)
- [Importing Qwen and Mistral](qwen-and-mistral.md)
- [Draft models](draft-models.md)
- [Overload](overload.md)
- [Replicated charges, permanent statements and a gateway's authority](replicated-charges.md)
- [What billing cannot guarantee](billing-limits.md)
- [Paying the hosts](revenue-split.md)
- [Pinned versions, routes and metering](serving-versions.md)
- [Verified answers](verified-answers.md)
- [Verified work](verified-work.md)
- [Withheld work and misreporting leads](withheld-work.md)
- [Checking a coordinator's omissions and evictions](checked-coordinator.md)
- [Replicas that compute NaN](faulty-serving-replicas.md)
- [The same logits from any batch, chunking or draft tree](inference-bit-identity.md)
- [Speculative decoding without weights](speculative-decoding.md)
- [The HTTP gateway](http-gateway.md)
- [Evaluation through the API](evaluation-api.md)
- [Imports that answer like `transformers`, and corpora without silent losses](import-fidelity.md)
- [Charging after delivery](charging-after-delivery.md)
- [Revenue shares that never shrink](revenue-shares.md)
- [Account names that only founders can read](account-names.md)
- [The treasurer's key](treasurer.md)

## Tests

- [What the simulator runs, and what it found](simulator.md)
- [What fault tests on real processes found](fault-tests.md)
- [Showing that each test fails on 0.2.0](faults-of-0.2.0.md)
- [Checking real histories without trusting clocks](history-checker.md)
- [Checking the promises from outside](promise-check.md)
- [Statements that contradicted each other or followed a failure](statements.md)
- [Review of the tests that changed after 0.3.0](changed-tests.md)
- [Leads that nobody has followed](open-leads.md)

## Code and tools

- [Crate layout and the send path](crate-layout.md)
- [The node's runtime](node-runtime.md)
- [A volunteer's controls](volunteer-controls.md)
- [Windows and ARM](platforms.md)
- [Supervising a local cluster](local-cluster.md)
- [Command and endpoint timing](command-timing.md)
- [The dashboard](dashboard.md)
- [Gradient norms, step progress and TensorBoard](monitoring.md)
