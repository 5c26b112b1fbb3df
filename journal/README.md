# Journal

Each page has one decision: the problem, the options with their numbers, the wrong guesses, and the choice. Its figures
are those of its time. [Performance](../docs/performance.md) has the present ones, and [experiments/](../experiments) the rivals' code.

| part | page | decision |
| --- | --- | --- |
| probe | [stamps](stamps.md) | `direct` is the default, not `vector` |
| | [spool](spool.md) | one small mapped file, and plain files for a backlog |
| | [probe-cost](probe-cost.md) | what a call costs in a process that is mostly asleep |
| | [adapter-timing](adapter-timing.md), [grpc-stamps](grpc-stamps.md) | when an adapter stamps and accepts, and where a gRPC stamp travels |
| shipper and store | [data-path](data-path.md) | stores count the copies themselves, and share one log between histories |
| | [cheaper-data-path](cheaper-data-path.md) | a lazy third copy, the tick, and placement by group |
| | [retention](retention.md) | trimming behind a base |
| checker | [checking](checking.md) | Garg and Waldecker's elimination, with a track for each process and key |
| | [completing-clocks](completing-clocks.md) | a backward search, out of six ways |
| | [checker-cost](checker-cost.md) | wide watches, keys and pauses |
| | [explaining](explaining.md) | explanations come from the checker's index |
| cluster | [placement](placement.md) | two nodes race, and a third steps in |
| | [spreading](spreading.md), [token](token.md) | lanes that each read a mirror, and neither lanes that ask indexers nor a token |
| | [finishing](finishing.md) | every host lists its histories before `never-held` |
| | [access](access.md) | one credential for a cluster |
| | [tuning](tuning.md) | a node's compilers and heap |
| ledger | [ledger](ledger.md), [ledger-transport](ledger-transport.md) | Ratis, made safe against lost disks, on blocking sockets |
| | [many-detections](many-detections.md), [many-hosts](many-hosts.md) | a million detections, and a thousand hosts |
| command | [launcher](launcher.md) | building on demand, exit statuses and JVM flags |
| | [reading-traces](reading-traces.md), [javascript-expressions](javascript-expressions.md) | reading traces and ShiViz logs |
| | [verifying](verifying.md) | rechecking proofs in order of Lamport time |
| testing | [oracle](oracle.md), [simulation](simulation.md), [audit](audit.md) | three second opinions, and what each found |
| | [load](load.md), [baseline](baseline.md) | the standard load, and the first design's figures on it |
| | [two-hours](two-hours.md) | the long run, on disks too small for its history |
