# A repeated `finish` or `watch add` had another outcome

Found by the tester of the ledger's fixes, a model, on real nodes. No release has it.

**How it showed.** A `finish` was refused for a watch that named a process off its roster. Once that watch was removed, a repeat with the same key finished the run.

**Cause.** Watches are now checked by a node and not by the ledger, so the refusal was never recorded. The check also overrode a recorded success.

**Fix.** The node logs its refusal under the request's id, and the ledger answers with the first outcome.

**Cost.** One small entry for each such refusal.

**Test.** `AbandoningTest.aRepeatedFinishIsRefusedAgainThoughItsObstacleIsGone`.
