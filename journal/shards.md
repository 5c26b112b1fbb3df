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

**What is left.** A backlog still costs more than the same history live, so a checker at its limit that falls behind stays behind. The phases do not overlap, and each waits for its slowest task. Shares on other nodes still read every history, so more nodes divide the matching and not the reading.
