# After a kill, each rise walked through the dead process's intervals

Found by the tester of `checker`, a model. [The stricter `WHILE ALIVE`](kill-of-lock-user-is-false-alarm.md) had caused it.

**How it showed.** A holder took 100,000 turns unheard and was killed. After 5,000 turns of its standby, a real overlap was not reported in 20 s.

**Cause.** A killed life was ruled out one interval at a time, and an instance that awaits a rise forgets its place.

**Fix.** One drop passes the whole life. The bisection that finds where to start cannot do it, since an earlier life that closed its probe may still match.

**Test.** `AfterALossTest.aKilledLifeIsPassedOverWhole`.
