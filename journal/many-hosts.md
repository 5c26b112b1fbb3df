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
