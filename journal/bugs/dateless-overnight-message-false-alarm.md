# A message that waited overnight was taken for a change of zone

Found by the tester of `adapters`, a model. [The fix for two zones](dateless-logs-misplaced.md) had caused it.

**How it showed.** In a log with no dates, a message was sent at 18:00 and received at 08:00. Both were put on one day, 10 hours apart and not 14, and `WITHIN 10h` gave a false alarm.

**Cause.** A message that took 12 hours or more on the dial was ignored, since hosts in two zones leave the same lines.

**Fix.** A watch that compares times already takes the hosts' clocks to agree, so with such a watch every message counts as a wait. Without one, no answer depends on the day.

**Cost.** With such a watch, a log with no dates in which hosts over 2 hours apart answer each other is refused.

**Tests.** `MidnightTest.aMessageMayWaitOvernight` and `timesOfTwoZonesAreRefusedOnlyWhereAWatchComparesThem`.
