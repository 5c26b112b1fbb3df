# Each `status` stopped a large run's detections for seconds

Found by the tester of `twins`, a model.

**How it showed.** With 2,000 watches and a roster of 100,000, no detection came for 5 s at each scrape of `/metrics`. With 20,000 declared flags and terms that were never
raised, none came for 13 s. `AT LEAST` beside 20,000 other terms stopped the other watches for 9 s with no request at all.

**Cause.** Each was the product of two sizes, within one step.

- Each watch went through all the run's gaps.
- To suggest a spelling, each flag was looked up in every process's list of flags. The array of a process's counts grew by one flag at a time.
- Each rise built an instance of all the terms, and looked them all up, for the effort of one.

**Fix.** `RunGaps` works out once what watches ask of the gaps. `RunIndex.wasRaised` and `Timeline.totalChanges` take constant time, and a `Tally` finds named
processes by their names. One request has a budget of `Suggestions`. `Join` keeps the one instance of a watch with no variables, and effort is spent for each term.

**Cost.** With very many flags and misspelt watches, some suggestions come only with a later report. `AT LEAST` beside thousands of terms still took time quadratic in them, since each rise first checked every part for an interval.
A part of over 16 terms is now left to the sweep, which runs once a step: 287,000 of effort for 2,000 terms, against 41 million.

**Tests.** `RunGapsTest`, and in `LargeRunsTest` the tests of suggestions and of the long watch. `SlowWatchesTest.soDoTheyBesideACount` counts that work.
