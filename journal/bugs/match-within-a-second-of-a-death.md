# A match that depends on the last moments of a process is ruled out with no gap

A documented limit. **Open.**

**How it shows.** A holder is last seen, another starts 20 ms later, and the holder is killed 20 ms after that. Under `WHILE ALIVE` the watch ends `never-held`.

**Cause.** A shipper looks ten times a second, so a death is known only to lie between two looks. An unseen stretch of over a second is a gap. A shorter one counts as time spent dead.

**Why it stays.** The execution in which the holder is killed 10 ms before the other starts leaves the same records, so neither verdict is right for both. A gap for both would be honest. But a lock
that the system frees at its holder's death is taken over within that stretch every time, and no crash test of one could pass. Looking more often only moves the limit.
Nor can any record correct the clocks of hosts that differ: the wall-clock limits are defined by the processes' own clocks.

**Test.** `OpenLimitsTest.anOverlapJustBeforeAKillIsNotRuledOut`, expected to fail.
