# What an ended process keeps

The aim is no heap at all. That is **missed**: a checker keeps about 2.7 KB, where it kept 6.

Heap dumps were weighed by the field that leads to each object. One node ran `soak --shape churning --retain 5` without its `ALL` watches. The table is from a scripted run, with one shard,
8 MiB of caches and two open bases. Each job talks with about 40 of 60 managers, and holds 4 or 20 keys. It gives the growth from 8,000 jobs to 16,000, in one run of each build.

| bytes for each ended process | before | after | what was done |
| --- | --- | --- | --- |
| first intervals, in the bases | 1,250 | 190 | They stay packed as a base stores them, and are decoded at each use |
| tables of counts, and a second map of histories, in the bases | 660 | 130 | Texts are shared, and there is one map |
| peers | 780 | 390 | Past a sixteenth of the index's memory, those of the earliest to end move to the scratch. The rest is in the tables of live processes |
| tails of the directories | 520 | 64 | A band whose rows have all left the ring keeps one entry for each history |
| bins of receives by sender | 510 | 0 | A bin shrank only when it was used. An idle one is now freed |
| empty lists of restarts, gaps and doubts | 390 | 0 | They are shared |
| all | 6,050 | 2,740 | |

The node's dump showed two more things. Its store, ledger and names took about 0.7 KB for each history, which stays. And the search for a cut held a reader of about 6 KB for every history at once.
It now opens one when it gets to the history, and drops it when that edge stops. If the parent has lost nothing, a prelude's receives wait for no sender, so an old history stops at its first turn.

A landmark's place was drawn from all bins of senders, and with churn most are empty. Passing over the freed ones took the scripted run's effort from 342M to 206M.
A step with two messages took about 50 us at 6,000 jobs and at 16,000, in both builds.

The charge of 4 KiB for each process stays. It was too low for a run with a retention, and is now about right.

Afterwards that soak, at `--scale 3 --rate 100000` for 110 s, passed 10,000 histories with all answers right. The node took 1.32 GiB and the shipper 109 MiB.
Its caches were still filling, and its peers and tails were within their allowances, so it does not show the growth of a long run. Ratis's objects grew by 16 MB in a minute, which was not looked into.

## What failed

- **Shelving a hub's peers.** With 64 KiB of caches, an ended hub of 6,600 peers made a test take over three times as long, whether a block fetched all of its peers or one at a time. A history with over 1,024 keeps them.

## Not tried

- Shrinking a run's caches by its ended processes' charge would hold a node's size longer. But [smaller caches](retention-and-churn.md#memory) have made a churning run fall behind, and the machine was too busy to measure that.
- Zero needs a history's number to be used again. Numbers are in every packed point, in the scratch and in the peers' tables, and have 17 bits. So a run also ends at 131,072 histories, which is 73 minutes at 30 a second, whatever its heap.
