# `AT LEAST` waited until the finish for an abandoned host's history

Found by the tester of `checker`, a model. [The wait for a history in a cut's past](at-least-cut-not-earliest-and-names-no-gap.md) had caused it.

**Cause.** A history that nobody listed is known to be lost only once every host has given its list.

**Fix.** Once a host or a process has been abandoned, a counted cut no longer waits for histories that have not appeared. It names the loss.

**Cost.** In such a run, the cut may not be the one that a late history would have made earlier.

**Test.** `AfterALossTest.aCountDoesNotWaitForAHistoryThatAnAbandonedHostMayHaveHad`.
