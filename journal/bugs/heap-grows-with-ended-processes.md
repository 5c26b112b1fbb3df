# A node's heap grows with every process that a run has had

The crash is mended; the growth is open. Seen as a node of over 1.5 GiB under `soak --shape churning`, and looked into by a model with heap dumps, on one node.

| load, all `--shape churning` | heap | outcome |
| --- | --- | --- |
| `--scale 4 --rate 200000 --seconds 490`: about 60,000 histories | 1 GiB | All answers right, and 1,261 MiB resident at most. 546 MiB were live at 42,000 histories |
| `--scale 8 --rate 100000 --seconds 60`: 21,350 histories | 320 MiB | It ran out of heap at the finish, for [another cause](cursors-keep-dropped-blocks.md). With that mended, all answers are right |
| `--scale 28 --rate 100000 --seconds 88`: about 111,000 histories, on too few cores to keep up | 1 GiB | It ran out of heap after the load had ended, with that mend and without |

The last is over the limit of 100,000 processes, but nothing refused it, and a run just within the limit was not tried.
Nor was the default heap, which may grow to half of the machine's memory.

**Cause.** A checker keeps a `Timeline` for each history, ended or not, with its peers and its windows, and each `Cone` has 20 bytes for each.
The 4 KiB that a run is charged for each process shrinks its caches to match, but a run that had been admitted was never stopped from growing:
with 1 GiB the charge passes the whole account at about 130,000 histories.

In the dump of the last load, which had reached 111,323 timelines, the largest item was 230 MiB in 58,706 `ReadAhead` buffers, about 4 KiB each.

**Fix.** Those buffers share the intake's memory and 512 bytes a history. A history that gets none fetches again what it does not read at once, and those that are far ahead give theirs up.
A run that grows until the charges of all runs pass nine sixteenths of the heap saves its checker and waits for room. One whose own charge passes half the heap stops, and says how many processes it has;
it counts as failed on that node, so a wait for its verdicts ends. A checker counts the stored histories before it opens.

**Measured** on one node of 1 GiB, with short processes of 150 records, and a restart with no snapshot that made them all a backlog: 99,900 ended `never-held`, 111,000 were checked to their end, and with 150,000 the node lived and named the run.
At most 750 MB were live. The `soak` above was played again, but on a busy machine it reached only about 45,000 histories.

**Cost.** A backlog of very many histories is fetched more than once.

With the default heap, most growth had [another cause](../retention-and-churn.md#memory), which is mended.

**Still open.** An ended history keeps its timeline, and the store's 500 bytes for each history are charged to nobody. [Over half of the rest](../ended-processes.md) is now freed.

**Tests.** `ManyHistoriesTest.aBacklogKeepsNoBufferForEachHistory`, and the two of `SharedMemoryTest` that start with `aRunThatOutgrows`. `ManyHistoriesTest.endedHistoriesStayWithinTheCheckersMemory` is expected to fail.
