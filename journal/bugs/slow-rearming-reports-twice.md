# An overlap during a re-arming's commit was reported twice

Found by a model that tested re-arming.

**Cause.** A re-arming's moment is read before its commit. An overlap that began after it could be recorded for the old arming meanwhile, and then for the new one.

**Fix.** The command says how many detections the run had at that moment. If the new arming finds the very intervals of one that was recorded in between, and that began after the moment,
the ledger marks the instance as reported and adds nothing. Commands in older logs lack the count, and replay as they did.

**Cost.** New fields in version 6 of the ledger's format. The live page shows that detection as one of the earlier arming.

**Tests.** `SlowRearmingTest` and `RearmingRulesTest`.

## Two re-armings at once

Found by a model that read the fix above.

**How it showed.** One re-arming read its moment, an overlap came and went, and a second re-arming was committed before the first. The overlap was reported twice.

**Cause.** The armings' moments were out of order, so the first arming and the last both covered the time in between.

**Fix.** The command names the arming that it saw. If another has replaced that one, and at a later moment, the command takes effect at that moment, which also lies within its own request.
Ordering all moments would be wrong: after one re-arming through a node with a fast clock, the next ones would do nothing.

**Cost.** One more field in version 6 of the ledger's format.

**Tests.** `SlowRearmingTest.norIsItReportedTwiceIfALaterRearmingIsCommittedFirst`, and `RearmingRulesTest`.
