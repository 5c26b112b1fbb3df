# A spare host's fast clock answered future roll calls

Found by the tester of the clocks, a model.

**How it showed.** A host with no process was 10 minutes fast when it answered a call. A later outage did not wait for it, and was false.

**Cause.** An answer was dated by its own wall clock, but only hosts with a history have theirs checked.

**Fix.** Such an answer counts as the latest time that a checked clock had shown before the call. The ledger repeats a call at once if it had such an answer. If no checked host is left, the monotonic clocks of the idle ones carry the time on.

**Not chosen.** Checking every host's clock would let a host that has no part in a run cause its gaps.

**Cost.** Twice the commits for each roll call, in a run that has an idle host.

**Test.** `ClockRulesTest.anIdleHostsAnswerIsDatedByTheCheckedClocks` and `timePassesThoughOnlyIdleHostsAreLeft`.
