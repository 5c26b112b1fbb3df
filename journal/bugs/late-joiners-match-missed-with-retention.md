# With a retention, the match of a process that joins late is missed

A documented limit, shown again by the tester of `history`, a model. **Mended in part.**

**How it showed.** `a` held `x` once, and that was trimmed. A new process then raised `x` before it had heard from anyone. The watch ended `incomplete`, with a stranger's gap.

**Cause.** Nothing was kept for a process that is unknown, or that has been given up.

## A process that has heard nothing: mended for two terms

**Fix.** Such a process's first interval is concurrent with all that is in the cut, so its earliest match is with each other process's first interval. A base now keeps that interval for each
flag and key (`FirstHolds`), and drops a flag that has had over 16 keys in a history. `LatecomerMatcher` reports those matches before the watch's own matcher can report a later one, and the process is then no stranger.

**Cost.** Base format 4, with about 30 bytes and a note for each such interval. A run whose bases began in an earlier format has no first intervals, and keeps the gap.

**Tests.** `TrimGapsTest.aStrangerMatchesAnIntervalThatWasTrimmed`, and `LatecomersTest` against the oracle. The other tests of `TrimGapsTest` use a flag with 20 keys, and a plain one that rises after a message, so that they still meet a gap.

## A process that restarts: the bound was moved

**Cause.** A dead process was [given up](quick-restart-is-a-stranger.md) after the retention, however short that was. The audit's `trimmed-deaths` and `trimmed-upgrade-live` keep processes dead for 8 to 11 s, under a retention of 6 s.

**Fix.** It is given up after a minute at the least, and until then all that it could match is kept, under any watch. This changes nothing for a retention of a minute or more.

**Cost.** Under a shorter retention, a watched process that ends holds trimming back for a minute.

**Test.** `TrimmingTest.aProcessThatIsDeadForSomeShortRetentionsMissesNoMatch`. `noDeadProcessIsGivenUpWhileAHostIsAway` now waits past that minute.

## The rest: open

The wall clocks [do not help here](../doubts.md#lost-records): a trimmed interval ended before the stranger began, so these are never overlaps in real time, and what is missing is the interval itself.

- **A stranger that has accepted an old stamp** matches the first interval that ended after that stamp, which can be any of the trimmed ones. Two executions whose trimmed intervals
  lie differently around that stamp leave the same base, and have different earliest matches. Only keeping all of them would do, which is no retention.
- **Over 16 keys.** A first interval for each key would keep all the intervals of a run whose keys never repeat.
- **Three parts or more, `NOT`, and limits on the wall clock** need the first match among the other parts, for every instance that a stranger might complete. That was not built.
- **A process that restarts after its host has retired** counts as dead while no shipper runs. The cluster has the same records of a host that was shut down for good,
  and waiting for each of those would stop trimming for ever. It is matched like any other stranger, so one that has heard nothing misses no match.

**Tests.** `TrimGapsTest.aStrangerMatchesATrimmedIntervalOfOneOfManyKeys` and `TrimmingTest.norDoesOneThatHadHeardFromAnother`, expected to fail.
