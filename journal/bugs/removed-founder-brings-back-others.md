# A founder that had been taken out brought back others

Found by an earlier developer, a model, and listed as a known issue.

**How it showed.** A removed founder was started with `--init` before the first run. Every founder that had left was a member again.

**Cause.** A founder that was no member took the cluster for new, and entered all founders.

**Fix.** Once the cluster has members, it enters only itself and the founders that still vote.

**Cost.** None.

**Test.** `LateFounderTest.norDoesOneThatWasTakenOutItself`.
