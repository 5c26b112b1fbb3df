# A forked child's own probe matched before its birth

Found by the tester of the cases' twins, a model.

**Showed as** a false alarm on `migrating@a AND NOT paused@b-worker`, for a migration that had ended before the fork.

**Cause.** The probe accepted its ancestors' stamps after a plain OPEN, so its first interval came before them.

**Fix.** It opens as [any forked child](forked-child-matches-before-its-birth.md) does. A restart that inherits [does the same](restart-matches-before-it-inherits.md).

**Cost.** With a retention, such a child's match with trimmed history is a gap.

**Tests.** `PythonProbeTest.eachLifeOfAChildsOwnProbeBeginsOnceItHasHeardItsParent` and `ForkedChildTest.aLifeThatAnotherForkBeginsMatchesOnlyWhatCameAfterThatFork`.
