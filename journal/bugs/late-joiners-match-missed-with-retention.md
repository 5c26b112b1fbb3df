# With a retention, the match of a process that joins late is missed

A documented limit, shown again by the tester of `history`, a model. **Mended in part.**

**How it showed.** `a` held `x` once, and that was trimmed. A new process then raised `x` before it had heard from anyone. The watch ended `incomplete`, with a stranger's gap.

**Cause.** Nothing was kept for a process that is unknown, or that has been given up.

## A process that has heard nothing: mended for two plain flags

**Fix.** Such a process's first interval is concurrent with all that is in the cut, so its earliest match is with each other process's first interval. A base now keeps that interval for each
flag without keys (`FirstHolds`). `LatecomerMatcher` reports those matches before the watch's own matcher can report a later one, and the process is then no stranger.

**Cost.** Base format 4, with about 30 bytes and a note for each flag of each process. A run whose bases began in an earlier format has no first intervals, and keeps the gap.

**Tests.** `TrimGapsTest.aStrangerMatchesAnIntervalThatWasTrimmed`, and `LatecomersTest` against the oracle. The other tests of `TrimGapsTest` now use a keyed flag, so that they still meet a gap.

## The rest: open

- **A stranger that has accepted an old stamp** matches the first interval that ended after that stamp, which can be any of the trimmed ones. Two executions whose trimmed intervals
  lie differently around that stamp leave the same base, and have different earliest matches. Only keeping all of them would do, which is no retention.
- **Keys.** A first interval for each key would keep all the intervals of a run whose keys never repeat. Keeping it for a limited number of keys was not built.
- **Three parts or more, `NOT`, and limits on the wall clock** need the first match among the other parts, for every instance that a stranger might complete. That was not built.

**Test.** `TrimGapsTest.aStrangerMatchesATrimmedIntervalOfAKey`, expected to fail.
