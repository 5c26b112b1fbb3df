# Shards on threads

**Problem.** A checker had one thread. More capacity meant more lanes, each with its own index of every history. This replaces the lanes of [spreading](spreading.md) within a node.

**Choice.** One index, and up to eight **shards** that read it. A watch with one key variable is divided by key over four of them, or eight in a large run; any other is in one.
A step has three phases, each a list of tasks: decode, tell the senders, check. The checker has no threads of its own, so the tests run the same tasks in any order.

The figures are from the replays of [windows](windows.md).

| tried | result |
| --- | --- |
| Each shard goes through all changes and skips the keys of others | 40 to 50% more CPU than one shard |
| **A log for each bucket of keys** | about the same CPU as one shard |
| Waking threads for 0.7 ms of work each | nearly twice the CPU at 600 processes, since the data moves between cores |
| **Waking them for 2 ms each** | the standard load stays on one thread, and a backlog is read in 110 to 125 ns a record on four |
| Every watch's turn grows with the number of processes | at 10,030, one wide watch kept seven threads waiting: 2.2 cores in use, and a step's p99 was 232 ms |
| **Only a divided watch's turn grows** | 3.5 cores in use |
| Steps eight times as long, in a backlog | 3.6 cores in use, but counted effort 31 a record, against 16 live |
| Reading such a step in eight passes | no change in the effort |
| **Stopping each history at the pass's time**, not up to 64 receives later | effort 26, 4.4 cores in use, and 162 ns elapsed a message where it was 197 to 237. What a slow process had overshot had put its senders' hearers out of order |

Reading waits for a share that is slightly behind, since one that falls out of the windows gets several times slower. It does not wait for one that is slow anyway, or was added late.

## A second round

Replays of 10,030 processes on eight threads, unless a shape is named.

| tried | result |
| --- | --- |
| **Whole watches and divided ones in separate shards; 16 buckets of keys; landmarks updated beside the senders' lists** | 137 ns elapsed a message, from 192 |
| **One long pass, with the senders' lists sorted in slices of time**, in place of eight short passes | a backlog, in ns elapsed: standard 84 from 142, queued 128 from 203, brokered 126 from 175 |
| **Reading several pages in bands of timelines** | decoding takes 125 ns, from 158 |
| **A thread for each 1, 4 or 16 ms of work, by how urgent the step is** | on eight threads, the second racer's rounds had taken twice the CPU |
| **One rule for a turn's size, by the records just read** | no loss |
| Pinning threads to cores; spinning between phases | no gain |
| A window that grows only after frequent misses; long rounds for the first racer | worse live, and reverted |
| **A queue of four passes, and a tick of 20 ms past 5,000 spools** | pages of 10 ms were slower to read than the store, so a checker stayed as far behind as its queue was long: 3.2 s |

Three nodes then held 6M messages a second, where they had held 3M. The first 30 s of such a run are seconds behind: the code is not compiled, and the heap grows to 4 to 6 GB.

## Small nodes

Twelve nodes of 2 cores held less than three did. With 10,030 histories a tick is 10,030 pieces at any rate, and following them takes 0.4 cores of each node's store thread.
A checker that starts behind then reads three quarters of the run from other nodes, and that is slower than the run grows:

| tried | result |
| --- | --- |
| One round trip for each read | at 3M, no plant was found in 45 s. The checker's threads mostly waited |
| **16 fetches of the backlog open at once** | still none at 3M. Searches that miss their windows now did the waiting, and other checkers stepped in and took the memory |
| **And a mirror's cache of 48 KiB a history**, not 32 MiB in all | at 1.5M, one share of six kept up |
| **And a tick of 80 ms**, chosen by the spools for each core | 1.5M holds, at a p50 of 155 ms. At 3M some shares fall behind |

Twelve nodes of 8 cores, with the first two changes, held 15M where they had held 9M. None was timed alone there. Next to try: have a checker that is behind skip the live pages, and keep what it has fetched on disk until its windows have passed it.

**What is left.** The phases do not overlap, and each waits for its slowest task. Shares on other nodes still read every history, so more nodes divide the matching and not the reading.
