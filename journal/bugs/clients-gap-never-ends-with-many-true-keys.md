# True keys beyond the spool limit made gap after gap

Found by the tester of `clients`, a model.

**Showed as** an idle process that shipped 2 MB a second for ever after one gap, and whose later matches were missed.

**Cause.** Raising the true keys again counted toward the limit, and so began the next gap before RESUME.

**Fix.** Those records overdraw the limit, and do not count toward it afterwards. Python writes them in parts, each of which fits the slots.

**Cost.** A spool can exceed its limit by the size of its true keys.

**Tests.** `UnrecordedChangesTest.trueKeysThatExceedTheSpoolLimitCauseOneGap` and `PythonProbeTest.trueKeysThatExceedTheLimitAndTheSlotsCauseOneGap`.
