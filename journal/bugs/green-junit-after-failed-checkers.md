# A command whose checkers had failed wrote a green JUnit file

The tester of the latest fixes, a model, found it. It came with [the report after a failure](run-gives-no-report-after-a-failure.md).

**How it showed.** Each watch had `expect: detected`, and was detected. Then `TMPDIR` filled. `run --junit` exited with 4, but its file had no error, and its report said "All passed". `report` wrote such a file too.

**Cause.** The failure that ended the wait went only to standard error and the exit status.

**Fix.** `run`, `check`, `report` and `report --follow` add it to the report as an error of `(the debugger)`, so it is in the text, JSON, JUnit and HTML. A report with any error says "None has failed" in place of "All passed".

**Cost.** `errors` in the JSON report has one more kind of subject.

**Test.** `FailedCheckersTest.theReportIsNotGreenThoughEachWatchHasPassed`.
