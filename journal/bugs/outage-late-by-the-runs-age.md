# With only idle hosts left, an outage is late by the run's age

Found by the tester of the clocks' fixes, a model, on real programs. It came with the fix for [false outages from a spare host's clock](roll-call-answer-from-the-future.md), which were worse.

**How it showed.** The only host rebooted after 35 s of a run. An outage watch that was added then took 40 s, against 0.9 s in 0.4.0.

**Cause.** An idle host's answer is dated by the checked clocks. With none left, that is the last report of a clock, which comes 3 s into the run.

**Fix.** The checker dates each call by the latest time in the histories. The time for which every host was down still passes again.

**Test.** `ClockRulesTest.idleHostsAloneAnswerForAllTheTimeThatHistoriesShow`.
