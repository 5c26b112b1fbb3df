# A match that depends on the last moments of a process is ruled out with no gap

A documented limit. **Mended, but for takeovers.**

**How it showed.** A shipper looks ten times a second, so a death is known only to lie between two looks. Two processes overlapped for 450 ms that were seen, and one died in the next 100 ms.
`FOR 500ms` ended `never-held`. So did `WITHIN 2s` for a start 2 s after such a stretch, and `--since` for a time inside it.

**Cause.** An unseen stretch of over a second was a gap, and any shorter one counted as time spent dead.

**Fix.** A match that depends on the stretch is a gap, however short that is. One assumption is left, for takeovers: a start inside a short stretch counts as coming after the death.
The oracle has the same rule.

**Cost.** A run ends `incomplete` if the moment that a watch needs falls in the 0.1 s around a death. That includes a re-arming at the moment of a kill.

**Test.** `LastMomentsTest`, and `DeathsTest` against the oracle.

## A takeover: a limit

A holder is last seen at 0 ms and found dead at 100 ms. Another process starts at 20 ms. These two executions leave the same records:

1. The holder is killed at 19 ms, and the other gets the lock that the system frees. The program is correct, and its crash test must end `never-held`.
2. The holder is killed at 40 ms. The two overlapped, and `never-held` is false.

A gap for both would fail every crash test of a file lock, a port or a database session, since those are always taken over inside the stretch.
Being told of the death at once, by a blocking lock, would not separate them: the same exit wakes the shipper and the successor, in either order.
Between machines the stretch is wider by [the clocks' tolerance](../clock-tolerance.md#takeovers).

**Test.** `DifferingClocksTest.aStartBetweenTheLastSightingAndTheDeathIsCountedAsATakeover` asserts what is promised: the report counts it. `LastMomentsTest.aLockThatTheDeathFreesCanBeTakenOverAtOnce` has the first execution.
