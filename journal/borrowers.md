# Delays at the full rate: subscribers, borrowers and uneven splits

**Problem.** At the full rate on eight cores, the audit found three kinds of delay. Every answer was right.

## Nodes that are replaced in turn

`full-members-change` showed nothing for 3.1 s at its third change. The guess had been that both racers were lost. But all 44 late detections came in the same 10 ms, just after the wiped founder was back, while a checker that catches up spreads them out.
The subscriber knew only the three founders, and all three were gone. Had none come back, it would have waited for ever.

| option | outcome |
| --- | --- |
| Name the members in the stream's headers | Not built. A client would miss the replacement of a node that it is not connected to |
| Ask for the status | Not built. That asks every node for every history |
| **`/api/ready` names the members, and a subscriber asks every 2 s** | Chosen. It believes only a list that has the name by which it called, since behind a tunnel the others may be another cluster's |

A client that follows no run learns nothing. `notify` polls, and so is such a client.

The next play, on ten cores that builds shared, still failed. Detections now came while no founder was up, but up to 5.4 s late. The last founder had been the only checker that was level. The two joiners were 31 and 73 MB behind, 32 and 23 s after they had begun,
and spent a fifth of their time reading history again: 80 MB, for the second. `status` names no problem on a node whose checker is behind, so the scenario went on to the next change. That is not mended.

## A zone that is lost

One play of `full-zone-lost` showed nothing for 5.8 s. A node that had come back 20 s earlier made its checker's directory 1.4 s after the loss, as one does whose transfer breaks off. The logs did not say more, so this cause is likely but not proved.

Two plays with more logging, on overloaded cores, showed how long a checker *borrows*, which is to rest on another node's snapshot. In one, transfers broke off after 7 and 9 s, when their lenders died. In the other, the first 8 MiB came 4 to 48 s after the offer, though fetching them took 0.1 to 1.5 s.
The copy began only after the checker's first step, and each further 8 MiB waited for another step. Meanwhile a borrower that was level counted as keeping up, so the node that covered for it could end its job, and `status` said that any zone might be lost.

The copy now runs by itself from the start. No node steps out or hands over while a racer borrows, and `status` names the risk.

Those first steps are slow because they read history from other nodes. Of 1,727 stack samples of tasks older than 0.5 s, over 1,500 waited for such a read, and 14 for a snapshot's page. About 650 were searches and scans that fetch one block at a time, for up to 12 s. That is not mended.

One play of `full-repair-all-killed` showed nothing for 151 s. Its directories show that the run was split half a minute after the nodes were back, while they were catching up. A wait for another node's history counts as matching, so such a run can look overloaded. Whether that caused the delay is not known.

## Splits

In `full-heir-wiped` the nodes seemed to use 2.8 cores of eight. But the load counts only the three nodes that it began with, and the scenario tells each JVM that it has two processors. So thread counts are not fixed too early.

The directories showed that six nodes had split the run in two, and one half again 35 to 45 s later, in two plays of two. The other half could never be split, and had half again as much to match as a third would. The logs did not say which node had not counted as idle, so both ways were closed.
A node that checks the overloaded share now counts as idle, though that share slows its other runs. And a split waits up to 5 s for a node that has just missed an answer. Only unit tests have tried these two rules.

## A test that hung

`ResumptionTest` once hung on a crowded machine, and not in 150 tries since. There is no thread dump, so this cause comes from reading.
The test moves time by hand, but an offer gives up on a fresh snapshot after two real seconds. If that falls while a job's first manifest is being synced, the offer gets a lease that the store revokes at once.
The borrower then fails and waits for its copying task, which the test had paused. A real node asks again 200 ms later.
The test now takes its lease after the store, and has a time limit.
