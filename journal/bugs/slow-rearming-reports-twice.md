# An overlap during a re-arming's commit was reported twice

Found by a model that tested re-arming.

**Cause.** A re-arming's moment is read before its commit. An overlap that began after it could be recorded for the old arming meanwhile, and then for the new one.

**Fix.** The command says how many detections the run had at that moment. If the new arming finds the very intervals of one that was recorded in between, and that began after the moment,
the ledger marks the instance as reported and adds nothing. Commands in older logs lack the count, and replay as they did.

**Cost.** New fields in version 6 of the ledger's format. The live page shows that detection as one of the earlier arming.

**Tests.** `SlowRearmingTest` and `RearmingRulesTest`.
