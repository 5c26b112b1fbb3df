# A board for stamps

## Problem

Some signals have no room for a stamp, and an adapter may send nothing of its own: see [gRPC](grpc-without-notices.md). As doubts they would keep ordinary correct programs from ending `never-held`.
The receiver must have the stamp before it acts, so it cannot be joined afterwards without changing the checker. But processes of one host already share a directory.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Accept the sender's latest stamp, read from its spool | No false alarm, but it is later than the signal, and hides overlaps |
| A file for each call | System calls on the program's threads, no bound, and nobody knows when to delete it |
| One slot for each hash of an id | With 65,536 slots and 100 stamps in flight, 1 in 650 is overwritten. A long run would always have a gap |
| Store a stamp only when it changes | A reader cannot tell "unchanged" from "pushed out" |
| **A ring, so that the oldest go first, and an index with eight entries to a bucket** | Chosen |

A writer claims its piece of the ring with one atomic add, and enters it with one compare-and-set. Nothing is ever locked, so a kill leaves nothing to repair. A record holds its whole id and a check, so
one that is half written or overwritten is a miss, and a miss is a doubt. The board can thus cost an answer, but not change one.

A put and a get together took 262, 246 and 149 ns, on one thread of a busy machine. Of the newest 10,000 `direct` stamps the test misses none, and of the newest 60,000 under 1%.

The file is filled with zeros before it gets its name, since a store to a hole on a full disk would crash the program. On a tmpfs of 1 MiB the probe warned and went on. On one that was filled after the board was made, 15 million puts succeeded.

## Limits

One busy stream that has no envelopes can push out other calls' stamps. Python probes have no board.
