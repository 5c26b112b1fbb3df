# A store that was full read no more until its next tick

**How it showed.** Two seeds of `OneBadNodeTest`, whose logs hold 256 and 1,024 bytes, took 0.9 to 1 s longer with one node down, where 0.8 s are allowed. With all three stores up, any two that had room were enough.

**Cause.** A store stops reading when too much is unconfirmed, or not yet in segments. It looked again, and began to write segments, only at its tick. So it took one log's worth in 100 to 200 ms, however quick its disk.

**Fix.** It looks again whenever a peer says what it holds, and starts to empty its log as soon as it is full.

**Test.** `OneBadNodeTest.theWorldsTakeNoLongerAsTheyAreDrawn` has seeds 31 and 41 again. Without the fix those two fail.
