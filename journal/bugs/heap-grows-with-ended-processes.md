# A node's heap grows with every process that a run has had

Open. Seen as a node of over 1.5 GiB under `soak --shape churning`, and looked into by a model with heap dumps, on one node.

| load, all `--shape churning` | heap | outcome |
| --- | --- | --- |
| `--scale 4 --rate 200000 --seconds 490`: about 60,000 histories | 1 GiB | All answers right, and 1,261 MiB resident at most. 546 MiB were live at 42,000 histories |
| `--scale 8 --rate 100000 --seconds 60`: 21,350 histories | 320 MiB | It ran out of heap at the finish, for [another cause](cursors-keep-dropped-blocks.md). With that mended, all answers are right |
| `--scale 28 --rate 100000 --seconds 88`: about 111,000 histories, on too few cores to keep up | 1 GiB | It ran out of heap after the load had ended, with that mend and without |

The last is over the limit of 100,000 processes, but nothing refused it, and a run just within the limit was not tried.
Nor was the default heap, which may grow to half of the machine's memory.

**Cause.** A checker keeps a `Timeline` for each history, ended or not, with its peers and its windows, and each `Cone` has 20 bytes for each.
The 4 KiB that a run is charged for each process shrinks its caches to match, but a run that has been admitted is never stopped from growing:
with 1 GiB the charge passes the whole account at about 130,000 histories.

In the dump of the last load, which had reached 111,323 timelines, the largest item was 230 MiB in 58,706 `ReadAhead` buffers, about 4 KiB each.

**Not tried.** Bounding the sum of those buffers, moving ended timelines to the scratch file, or having a run that outgrows the account wait.

**Test.** `ManyHistoriesTest.endedHistoriesStayWithinTheCheckersMemory` is expected to fail.
