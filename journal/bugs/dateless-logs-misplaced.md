# Two logs with no dates were put on the wrong days

Found by the tester of `limits`, a model. [The fix for midnight](log-across-midnight-never-held.md) had caused both.

| how it showed | fix |
| --- | --- |
| Hosts that never talked, at 06:00 and 22:00, were taken to cross midnight, which gave a false alarm | If nothing crosses midnight and the log is silent there for over 2 hours, it is of one day |
| A reply from a host three hours ahead passed for a wait of 21 hours, and the log was refused | A message counts as a step only if it takes under 12 hours |

**Tests.** `MidnightTest.hostsThatNeverTalkAndAreFarFromMidnightAreOfOneDay` and `aReplyFromAnotherTimeZoneHasNotWaitedADay`.
