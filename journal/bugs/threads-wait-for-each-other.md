# Threads that shared a probe slowed each other to a crawl

Found by the tester of `probes`, a model.

**Showed as** under 180,000 calls a second from 64 threads on 32 cores, with 6 to 8 calls in 100 over 1 ms.

**Cause.** A call gave way only once. After that it retried at once, as did dozens of others, and all of them helped the holder of the turn after 128 spins. They kept taking the cache lines that the winner needed.

**Fix.** A call gives way after every loss, and when it finds the turn taken, for a random time that doubles up to a limit. That replaces the hint for urgent calls.

On 20 cores of a machine at a load of 80 to 110, the tester's program went from 1.8 and 3.8 million calls in 6 s to the full 12 million. Calls over 1 ms went from 3 to 16 in 1,000 to 0.8 to 2.4.
On 3 cores they went from 0.4 to 0.2.

**Still open on 32 cores.** On a nearly idle machine the case failed three plays of three: 5.2 to 5.7 million calls of 12, with 10 in 1,000 over 1 ms. So the fix is only a part, and the figures above were helped by the load.
Also, vector stamps, and rare work with direct ones, take a lock.

**Tried since, and not kept.** On 27 cores of a busy machine, one run each: losers that sleep made 7 to 15 calls in 1,000 slow. An advisory right of way, taken before an attempt and stolen from a holder
that makes no progress, kept up the whole rate with 0.9 to 1.3 in 1,000, against 5 without it. It needs tuning on an idle machine.

**Test.** None in the build, since it is a matter of speed. `measuring/benchmarks/run crowd` measures it. Expected to fail: `LockedWriterTest`.
