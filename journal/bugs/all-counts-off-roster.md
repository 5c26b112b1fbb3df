# The count of a term had processes that the term leaves out

Found by the tester of `watches`, a model.

**How it showed.** `ALL waiting@worker-*` had held five times, all on a process that was off the roster.

**Cause.** `Tally` and a base's counts tested only the glob. They ignored `IN` too, and `explain` gave an `ALL` term to a process off the roster.
`explain` also missed an interval that a history's last event, a restart, began.

**Fix.** All of them go by the roster and by `IN`. Counts are kept for each process, since the roster may come last.

**Cost.** None.

**Test.** `TruthfulReportsTest.aCountLeavesOutTheProcessesThatItsTermDoes` and `aPartThatALastRestartStartsAgainIsCountedTwice`.
