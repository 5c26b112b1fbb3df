# The control plane with a thousand hosts

**Problem.** At 10,000 processes, 1,000 hosts and 200 watches, several things grew with a product of those.
`CrowdMeasurement 5 1000` showed which mattered. The machine was busy (load average 60 to 540), and it also ran
all the shippers. Three runs each, in turn; "after" has only the changes of the next table.

| step | release 0.1.0 | after |
| --- | --- | --- |
| from the finish to the verdicts | 7.2 s, no majority for over 60 s, 25.7 s | 1.3, 1.8, 4.1 s |
| the nodes' CPU for that | 75, 263, 174 s | 11, 12, 30 s |
| the same with every process missing | 43 s, not reached, no answer in 65 s | 0.28, 0.21, 0.23 s |
| the live page's report before any process has come | up to 138 MB | 0.3 MB |
| all shippers register | 7.3, 25.7, 8.9 s | 5.8, 6.6, 13.6 s |
| all shippers restart | 4.4, 13.7, 4.3 s | 2.6, 3.5, 70.9 s (at load 540; not explained) |

| cause | options | choice |
| --- | --- | --- |
| Each watch's conclusion repeats the run's gaps, up to one for each process, for each version of the facts | cap the list, which breaks "lists what is missing"; a table of gaps in the ledger, which needs collecting; conclude only once all hosts have listed, which leaves no gaps to show while one is away | conclusions go in batches, overtaken ones are dropped unsent, and the encoding writes a shared start of a list once |
| Each host's list made every listener read all lists so far | facts that change in place, which every reader would have to follow | listeners hear of a burst every 50 ms |
| A node's health listed all hosts, and nodes poll it | | only `status` asks for them |
| Each `status` read the first record of every history | | names are remembered |

## The data path with a thousand shippers

[`ManyHosts`](../measuring/experiments/data-path/README.md) ran 100 shippers on each of ten machines of 2 cores, with 10,000 processes, 500,000 messages a second and one lock watch.
Three nodes had 4 cores each, of which the network's tunnels took one. Links were TLS, and the tick 40 ms. Each row is one run of 1,210 plants, all found. Ranges are over the ten machines.

| variant | p50, ms | p99, ms | a store's cores |
| --- | --- | --- | --- |
| `82dc4aa` | 190-229 | 358-527 | 0.70-0.89 |
| [a cheaper tick](tick-cost.md), with all hosts' frames arriving together; two runs | 155-196 | 261-411 | 0.61-0.74 |
| hosts in four turns, 10 ms apart | 120-141 | 215-261 | 0.56-0.71 |
| **chosen:** the same, and two more threads that read links | 139-159 | 303-382 | 0.81-0.90 |
| the same, with G1's refinement left to the pauses; two runs | 97-130 | 161-314 | 0.81-1.06 |
| that, but with no more threads; run just before the last | 87-195, mostly near 180 | 264-362 | 0.68-0.73 |

So the target of 50 and 200 ms is missed, and the runs differ as much as the variants. A frame costs a store 25 us, and a thousand at once queue for most of a tick. Turns add a wait for causes, but less than that queue.
One thread was at 0.65 of a core with little history, so the further threads stay for the room that they leave, though they cost 0.15 to 0.25 cores.

The best run's medians were 20 ms in the spool, about 20 to the confirmation, 27 for causes and the search, and 15 for the commit. A tick of 40 ms cannot give 50: it takes 20 ms to ship a start, and about as long again for its causes.
That was wrong: the wait for causes came from the turns, which [are gone](fixed-costs.md#many-hosts).

G1's refinement threads took 0.12 to 0.34 cores on every node, since each frame writes to a link's old objects. `-XX:-G1UseAdaptiveConcRefinement -XX:G1ConcRefinementGreenZone=2000` made that 0, with no more time in pauses.
Later JDKs lack these flags, and they were not tried on other loads, so the launcher does not set them.

Acknowledging all shippers at once took a store's thread 12 ms in the kernel alone, so they now take turns at that too. A shipper took under 0.006 cores here, in a JVM whose code its 99 neighbours kept warm. Alone on its machine, one takes 0.045 at a tick of 20 ms.

## Sixty nodes

- **Every founder became a voter**, and stayed one. The earlier trial of 100 nodes had five founders, so it never
  showed. Now five are seated, and a node that looks for a leader asks the voters and five others, not all peers.
- **A client asked every node for the status, and each asked every other**: 27 to 68 s of CPU for one `status`,
  and nine nodes were too busy to count as up. A client now asks three, and more only if those fail or are slow: 5
  to 12 s, on nodes that had just started.

## Processes off the roster

A variable binds a process that has a history but is not on the roster. Leaving it out would make an answer depend
on whether the roster came at the start or at the finish, after detections that cannot be retracted. It would also
hide a real overlap. So it stays, and `status` and the report name such processes.

## The control plane of the previous engine

`CrowdMeasurement NODES HOSTS` gives each host a shipper and ten processes with short histories, under 200 watches.
All of it ran on one shared machine, at a load average of 170 to 300. One run each, in seconds.

| step | 5 nodes, 1,000 hosts | 60 nodes, 100 hosts |
| --- | --- | --- |
| all nodes start and found a cluster | 4.2 | 24.4 |
| all shippers start and register; all restart | 13.9; 6.5 | 2.7; 1.8 |
| then, a detection over every process | 4.9 | 0.2 |
| `status`; `/metrics`, each the second time | 1.5; 1.4 | 0.4; 0.4 |
| from the finish to the verdicts (target 10) | 5.9 | 6.0 |
| the same with every process missing | 0.8 | 1.1 |

```sh
./cutwatch --version && mvn -q -pl cluster/server -am test-compile
java -Xmx12g -Dcutwatch.launcher=target/launcher/latest/bin/cutwatch \
  -cp "cluster/server/target/test-classes:target/launcher/latest/lib/*" io.cutwatch.server.CrowdMeasurement 5 1000
```

The 60 nodes had `CUTWATCH_JAVA_OPTS="-XX:-AlwaysPreTouch -XX:ActiveProcessorCount=2 -Xms160m"`.
