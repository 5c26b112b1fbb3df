# An idle host's slow clock held up every live outage

Found by the tester of the clocks, a model.

**How it showed.** With an idle host 10 minutes slow, an outage was not reported in 30 s.

**Cause.** That of [the fast clock](roll-call-answer-from-the-future.md).

**Fix.** The same.

**Cost.** No more.

**Test.** `ClockRulesTest.anIdleHostsAnswerIsDatedByTheCheckedClocks`.
