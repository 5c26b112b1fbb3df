# Journal

Each page records one design decision: the problem, the options with their numbers, the wrong guesses, and the choice.
[bugs/](bugs/README.md) has a page for each bug, and [measuring/experiments/](../measuring/experiments) has the code of
designs that lost.

A page's figures and words are those of its time. [Performance](../docs/performance.md) has the present figures, and the
[glossary](../docs/glossary.md) the present words. What older pages call lanes, checkpoints and a loan are now shares,
snapshots and the transfer of a snapshot. The last column names any later decision that replaced a part of the page.

| part | page | decision | replaced |
| --- | --- | --- | --- |
| probe | [stamps](stamps.md) | `direct` is the default, not `vector` | |
| | [other-runs-stamps](other-runs-stamps.md) | a tag tells another run's stamp from damage | |
| | [spool](spool.md) | one small mapped file, and plain files for a backlog | |
| | [liveness](liveness.md) | how a reader of a spool knows that its process lives | |
| | [deaths](deaths.md) | a seal says when its process was last seen, and when it was found dead | |
| | [probe-cost](probe-cost.md) | what a call costs in a process that is mostly asleep | |
| | [racing-calls](racing-calls.md) | calls that wait for no other thread | |
| | [second-threads](second-threads.md) | a count and a hint when two threads raise one flag | |
| | [stamp-board](stamp-board.md) | processes of one host pass stamps beside their messages | |
| | [go-probe](go-probe.md) | a probe for Go | |
| | [node-probe](node-probe.md) | a probe for Node.js, which has no `mmap` and no locks | |
| | [python-calls](python-calls.md) | why Python's calls had become slow, and what halved them | |
| adapters | [adapter-timing](adapter-timing.md), [grpc-stamps](grpc-stamps.md) | when an adapter stamps and accepts, and where a gRPC stamp travels | |
| | [agent](agent.md) | the agent changes no byte, and sends a stamp only with news: through memory on one host, and in a datagram between hosts | |
| | [ownership](ownership.md) | where the stamp of a Kafka or Curator handover is kept | |
| | [kafka-hand-out](kafka-hand-out.md) | when a Kafka record is received, and why no guess can be right | |
| | [handover-turns](handover-turns.md) | how a new owner knows that a stamp is missing | |
| | [grpc-without-notices](grpc-without-notices.md) | gRPC with no calls of the adapter's own | |
| | [http-stamps](http-stamps.md) | the board for later pieces of a body, and how long headers wait | |
| | [unseen-signals](unseen-signals.md) | doubts for what OpenTelemetry never shows | |
| | [database-locks](database-locks.md) | a claim shows that a lock's stamp is missing | |
| shipper and store | [pages](pages.md) | one page a tick for a whole host, in streams | |
| | [tick-cost](tick-cost.md) | what a tick costs a store and a shipper, and how long it is | its length, by [bare-tick](bare-tick.md); Netty, by [plain-channels](plain-channels.md) |
| | [plain-channels](plain-channels.md) | one small loop in place of Netty, and the JDK's TLS | |
| | [bare-tick](bare-tick.md) | a tick from a budget for delay, with nothing in it but pages | the shipper's option, by [relay](relay.md) |
| | [relay](relay.md) | a host sends one frame to one store, which passes it on; huge pages for a cold tick | |
| | [counters](counters.md) | a shipper's code has no counters, and most ticks only ship; what a node's other threads and its restart take | |
| | [handshake-storms](handshake-storms.md) | a stall of the nodes does not set off redials | |
| | [data-path](data-path.md) | stores count the copies themselves, and share one log between histories | its files, by [pages](pages.md) |
| | [cheaper-data-path](cheaper-data-path.md) | a lazy third copy, the tick, and placement by group | its work for each history, by [pages](pages.md) |
| | [retention](retention.md) | trimming behind a base | its restarts and count tables, by [resuming](resuming.md) |
| | [recorded-lengths](recorded-lengths.md) | the ledger records what was confirmed, and a leave verifies it | |
| | [checking-clocks](checking-clocks.md) | what a host's clock is compared with, and what counts as a breach | |
| | [stand-ins](stand-ins.md) | zones, stand-in stores and absent nodes | |
| | [fixed-costs](fixed-costs.md) | what ticks and commits cost at any rate | |
| checker | [checking](checking.md) | Garg and Waldecker's elimination, with a track for each process and key | |
| | [choosing-processes](choosing-processes.md) | semaphores, `AT LEAST` and shared names, without trying every choice | |
| | [completing-clocks](completing-clocks.md) | a backward search, out of six ways | its guess at hand-offs, by [searching-from-both-ends](searching-from-both-ends.md) |
| | [searching-from-both-ends](searching-from-both-ends.md) | a hand-off is sought from both ends, and not guessed | |
| | [windows](windows.md) | the index keeps recent history decoded, in windows | |
| | [landmarks](landmarks.md) | most hand-offs are proved with no search | |
| | [lagging-hops](lagging-hops.md) | prompt chains, shared scans, and searches that yield | |
| | [barriers](barriers.md), [two-orders](two-orders.md) | one question for a crowd, and tokens that are read out of step | |
| | [hard-loads](hard-loads.md) | eight hard programs at the full rate and for ten minutes; floods, fencing and replicas | |
| | [every-form](every-form.md) | a correct program for each form of watch, the worst kinds, and one sweep | |
| | [owners](owners.md), [one-chain-cover](one-chain-cover.md) | one process rules out a key under `ALL NOT`, and a cover that follows each permit | |
| | [cold-ticks](cold-ticks.md) | a checker's time goes on cache misses after each sleep | |
| | [shared-holds](shared-holds.md) | locks with many readers, and semaphores | |
| | [keeping-up](keeping-up.md), [cost-of-a-proof](cost-of-a-proof.md) | wide watches that do not hold, and the clocks of many detections | |
| | [shards](shards.md) | shards on threads, which read one index | |
| | [leaps](leaps.md) | the parts of a wide watch leave their intervals unread | |
| | [wide-cuts](wide-cuts.md) | one sweep for all the clocks of a wide cut | |
| | [checker-cost](checker-cost.md) | wide watches, keys and pauses | its index, by [windows](windows.md); its second checker, by [node-loop](node-loop.md); its checkpoints, by [resuming](resuming.md) |
| | [resuming](resuming.md) | bases are durable, and snapshots are a cache | |
| | [freeing](freeing.md) | a checker frees trimmed state as it runs | |
| | [rearming](rearming.md) | an earlier arming is still checked for the history of its time | |
| | [doubts](doubts.md) | one rule for every missing stamp | |
| | [outages](outages.md) | intervals keep their numbers, and only stretch on the wall clock | |
| | [clock-tolerance](clock-tolerance.md) | prune by the widest margin, and judge pair by pair | |
| | [host-facts](host-facts.md) | a clock is trusted only while readings cover it, and how they could travel with its records | |
| | [explaining](explaining.md) | explanations come from the checker's index | |
| | [slabs](slabs.md) | the index laid out by step: what it gained, and what it cost searches | [one-log](one-log.md) |
| | [what-matching-costs](what-matching-costs.md) | where the fleet's matching goes, and what took a part of it away | |
| | [one-log](one-log.md) | history is encoded once into pages, and the checker only transposes them | |
| | [one-pass](one-pass.md) | what a pass of the index costs on many threads, and why stores do not encode | |
| | [no-barrier](no-barrier.md) | the next pass is encoded beside the shards, which are recalled when a thread is idle | |
| | [leading-half](leading-half.md) | each racer matches half at once, and the rest when it has time | |
| | [hitches](hitches.md) | hosts that pause for a moment are waited for; what a stall sets off | |
| | [scouts](scouts.md) | staying on time while a host is late, and catching up in one pass | |
| | [many-watches](many-watches.md) | a thousand watches: sleeping, and shared matchers | |
| | [one-row](one-row.md) | a key's flags in one row, readers as turns, and a collector that waits | |
| | [deadlines](deadlines.md), [key-table](key-table.md) | every clause on the path of turns, and rows against a flat table | |
| | [forgetting-counts](forgetting-counts.md) | a base forgets the keys that have rested | |
| | [once](once.md) | a first rise as an interval of its own, and a group as the starts of its earliest match | |
| | [cycles](cycles.md) | rings of any length, by a sweep and a topological order | |
| | [key-parts](key-parts.md), [gauges](gauges.md), [holds](holds.md), [leaked-holds](leaked-holds.md) | tokens, numbers, threads and `TWICE`, with no pairs of values | |
| | [catching-up](catching-up.md), [waiting-keys](waiting-keys.md) | what a late host's return cost, and new keys in a table on disk | |
| | [own-backlog](own-backlog.md), [passed-permits](passed-permits.md) | six causes that kept a live checker behind, and four of a semaphore's stall | |
| | [outages-in-step](outages-in-step.md) | shippers, the index and the watches go through an outage together | |
| | [waiting-pages](waiting-pages.md) | a checker that is behind keeps its pages, on disk | [one-way-in](one-way-in.md) |
| | [one-way-in](one-way-in.md) | what really held the fleet back, and one way in which all history is read | |
| | [bursts](bursts.md) | where the live fleet's time goes, and caches by rate | |
| | [evidence](evidence.md), [retention-and-churn](retention-and-churn.md), [ended-processes](ended-processes.md) | explaining a detection after its trim, trimming while processes come and go, and what those keep | |
| | [forgetting-processes](forgetting-processes.md) | a run forgets the processes that have ended, and one that would fill a disk waits in its spools | |
| | [evidence-in-batches](evidence-in-batches.md) | why each slow trim made the next one slower | |
| | [simulated-trimming](simulated-trimming.md) | the simulation runs the real trimming and resumption | |
| teams | [projects](projects.md), [credentials](credentials.md) | hosts and runs kept apart; roles, revocation and the log of acts | |
| | [nightly-jobs](nightly-jobs.md), [incidents](incidents.md), [exports](exports.md) | what a job expects, grouping detections, and a run in one file | |
| cluster | [placement](placement.md) | two nodes race, and a third steps in | its loans, by [resuming](resuming.md); when to spread, by [shares](spreading.md#from-lanes-to-shares) |
| | [spreading](spreading.md), [token](token.md) | lanes that each read a mirror, and neither lanes that ask indexers nor a token | lanes within a node, by [shards](shards.md); wide lanes and spreading under way, by [shares](spreading.md#from-lanes-to-shares) |
| | [node-loop](node-loop.md) | checking as a state machine, a second checker that trails, one memory account, and G1 | |
| | [finishing](finishing.md) | every host lists its histories before `never-held` | |
| | [access](access.md) | one credential for a cluster | roles, by [credentials](credentials.md) |
| | [tuning](tuning.md) | a node's compilers and heap | its heap, by [node-loop](node-loop.md) |
| | [jvm](jvm.md) | the JVM's flags, tried one by one | |
| | [shipper-memory](shipper-memory.md) | a shipper of 1,800 processes in 128 MiB | |
| | [keepers](keepers.md), [splitting](splitting.md) | a third node's copy of each snapshot, and splitting a live share | how often a keeper gets one, by [upkeep](upkeep.md) |
| | [steady-fleet](steady-fleet.md) | where the fleet's time goes after two minutes, and a restarted node's; filters for any table that outgrows its cache | |
| | [upkeep](upkeep.md) | a budget for a keeper's snapshots, and bases and evidence away from the first racer | |
| | [status-off-the-path](status-off-the-path.md) | a status that stalls no store and no checker | |
| | [first-trim](first-trim.md) | why the fleet stalled at a trim, and what the rest of a node and a failure cost | |
| | [helping-an-overload](helping-an-overload.md) | a share moves or is split only where nodes have the cores | |
| ledger | [ledger](ledger.md), [ledger-transport](ledger-transport.md) | Ratis, made safe against lost disks, on blocking sockets | |
| | [commits](commits.md) | batches, packed detections, early elections, and a budget for requests | |
| | [forcing](forcing.md) | a command, not a file, says that a ledger is current | |
| | [fault-model](fault-model.md) | the losses that stay, and what is tested in their place | |
| | [ratis-races](ratis-races.md) | two races in Ratis, and the guards | |
| | [many-detections](many-detections.md), [many-hosts](many-hosts.md) | a million detections, and a thousand hosts | |
| | [slow-nodes](slow-nodes.md) | moving the lead off a slow node, and voters by zone | |
| command | [launcher](launcher.md) | building on demand, exit statuses and JVM flags | |
| | [reading-traces](reading-traces.md), [javascript-expressions](javascript-expressions.md) | reading traces and ShiViz logs | |
| | [unread-text](unread-text.md) | an unread line of a log that has a clock is a gap | |
| | [signalled-runs](signalled-runs.md) | the exit status of a `run` that got a signal | |
| | [verifying](verifying.md) | rechecking proofs in order of Lamport time | |
| testing | [oracle](oracle.md), [simulation](simulation.md), [audit](audit.md) | three second opinions, and what each found | |
| | [load](load.md), [baseline](baseline.md) | the standard load, and the first design's figures on it | |
| | [shapes](shapes.md) | loads that the product was not tuned to, the rooflines, and the tick | |
| | [fleet](fleet.md) | a load with a thousand watches, and hundreds of hosts on one machine | |
| | [simulating-leaves](simulating-leaves.md), [trying-leaves](trying-leaves.md) | the invariant on confirmed bytes, and what it and real nodes found | |
| | [layout](layout.md) | which folder may use which | |
| | [cost-of-the-fixes](cost-of-the-fixes.md) | what the fixes since 0.4.0 cost the standard load | |
| | [quick-ci](quick-ci.md) | one build, then all test classes from one queue | |
| | [replay-after-the-fixes](replay-after-the-fixes.md) | every known case, and a part of the audit, played again | |
| | [replay-before-0.6.0](replay-before-0.6.0.md) | the known cases, an upgrade from 0.5.0 and a part of the audit, by a tester who wrote none of the code | |
| | [cost-of-the-rules](cost-of-the-rules.md) | what recorded lengths, doubts and clock checks cost the standard load | |
| | [borrowers](borrowers.md) | delays as nodes are replaced, a zone is lost or a run is split | |
| | [auditing-moves](auditing-moves.md) | the audit's scenarios for copies and work that move | |
| | [promises-after-one-log](promises-after-one-log.md) | the promises, checked on real nodes through faults and forgetting | |
| | [promises-before-0.6.0](promises-before-0.6.0.md) | the promises, checked through partitions, late hosts and wrong clocks | |
| | [figures-by-the-way](figures-by-the-way.md) | single measurements of adapters, probes and distant nodes | |
| | [jet](jet.md) | the race against Hazelcast Jet | |
| | [two-hours](two-hours.md) | the long run, on disks too small for its history | |
| | [two-hours-at-0.4.0](two-hours-at-0.4.0.md) | the standard load through two hours of faults | |
| | [two-hours-of-the-fleet](two-hours-of-the-fleet.md) | why the fleet's long runs fill their disks | |
| | [scaling-at-0.4.0](scaling-at-0.4.0.md) | what three, six and twelve nodes held before the one log | |
| | [two-hours-earlier](two-hours-earlier.md) | the tables of earlier releases' long runs | |
| | [thousand-machines](thousand-machines.md) | a thousand hosts, the wait for causes, and the capacity of three, six and twelve nodes | |
| | [where-the-time-goes](where-the-time-goes.md) | the fleet at full size on separate machines, beside the hardware's limit | |
| | [headroom](headroom.md) | what three, six and twelve nodes hold with one way of reading, and what bounds them | |
| | [full-size](full-size.md) | the fleet with a machine for each host, and a thousand hosts | |
| | [following-a-rereading](following-a-rereading.md) | why the fleet was never level after late hosts, and what a checker gives up to get there | |
| | [failures-at-the-peak](failures-at-the-peak.md) | the fleet on separate machines, while nodes, zones and hosts fail | |
| | [release-figures](release-figures.md) | the builds behind the published figures, and earlier figures | |
