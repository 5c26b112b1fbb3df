# A false alarm once a gap that had dropped a damaged stamp was trimmed

Found by a model that was mending the matches which a trimmed gap hides, with a test on the checker. It was not shown on separate processes.

**How it showed.** While its spool was full, `lost` accepted a damaged stamp that `a` had sent after its interval, and sent to `b`. That was trimmed, and `b` then raised its flag. The two
intervals were reported as a match, with either kind of stamp. It also took an earlier damaged stamp that both had heard of. With no retention there was rightly no detection.

The opposite fault was known: with `vector` stamps, a gap that had dropped no damage hid matches once it was trimmed.

**Cause.** A prelude did not say who had heard how much of a gap. It kept only the receives that name a gap's last moment or a later one, so nothing led from `b` into the gap.
Nor did it keep the SKIP's word on where damage begins.

**Fix.** A receive from within a gap is kept like one that names lost records, unless it precedes all that may be damage. The prelude keeps the SKIP's argument.

**Cost.** Up to eight more receives in a prelude for each process that has had a gap. A base of format 3 with a gap lacks them, so every tainted start is taken to follow all of its cut.

**Tests.** `DamageAndLossTest.damageThatAGapDroppedStillCountsOnceItIsTrimmed` and `aGapThatDroppedNoDamageHidesNothingOnceItIsTrimmed`, and `ContentsTest`.
