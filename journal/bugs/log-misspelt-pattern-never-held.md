# A log's misspelt pattern gave `never-held`

Found by the tester of logs, a model.

**How it showed.** With `raise: tok` and a log that says `took`, `check` exited with 0 over two holders. A misspelt
`lower` did the same to a term with `NOT`.

**Cause.** A log was played as a trace, which declares every watched flag. A pattern that matched nothing was only named
on standard error.

**Fix.** A flag whose `raise` matches nothing is left undeclared, so its watches get the gap of a misspelt flag in a live
run. It stays declared if it is watched only under `NOT`, where it can hide no match. A `lower` that matches nothing gives a
gap to each host on which the flag stays true under `NOT`. Events of hosts that are not watched count as proof of a
spelling. A pattern that ends in `|$.` may match nothing. That alternative changes no match, in 0.4.0 either.

**Cost.** A job that searches healthy logs for an error exits with 3 until its pattern has that ending. A misspelt `lower`,
or a misspelt `raise` under `NOT`, can still give a detection, since a log in which nothing is released is common.

Later fixes keep the gap [to its own watches](log-second-watch-hides-detection.md), and
[refuse a plain misspelling](log-misspelt-pattern-false-alarm.md).

**Tests.** `CheckLogTest.aPatternThatMatchesNothingPassesOnlyIfItSaysThatItMay`. Tests of the reader whose patterns
rightly match nothing now have the ending.
