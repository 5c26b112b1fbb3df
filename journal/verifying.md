# Verifying many detections

**Problem.** The verifier read each history from its start for every interval and every clock. On a
trace of 600 processes and 1.5 million messages that was 3 s for each detection, and it grew with the
run. The audit had given up verifying all but one watch.

| option | verdict |
| --- | --- |
| Replay the run once with full vector clocks | Not built: `completing-clocks.md` has it at over 1,000 ns a message, and out of heap at 10,000 processes |
| Use the checker's index | No: the verifier is worth having because it shares no code with the checker |
| Index every history at a fixed spacing | Not built: memory grows with the run |
| Check a batch in order of Lamport time, from bookmarks that thin out with distance | Chosen |

One pass finds all the intervals of a batch. A second leaves bookmarks with all that a process had
heard. A clock's search takes histories latest first, so each is read once, from a nearby bookmark,
and it stops once the cut's processes have had their turn.

It is the clocks that are sorted, not the detections: an interval that began an hour before its
partner would otherwise send every history back an hour.

| 622 detections of two processes, in turn, three runs on a busy machine | |
| --- | --- |
| before | 20, 24 and 20 of them in 60 s |
| after | all, in 17 to 20 s |
| with primitive maps in the search (run later) | all, in 12 to 13 s |

What is left is about 10 ms for each clock in a full mesh of 600, where a search meets most histories
and each has 600 peers. That does not grow with the run.
