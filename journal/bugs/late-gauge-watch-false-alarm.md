# A late watch counted FOR across a dip of its gauge

Found by the tester of the checking, a model.

**How it showed.** A gauge went 500, 20 and 600. After a trim, `depth@a > 100 FOR 40s` was added, and was detected with an interval that ran from the 500 through the 20.

**Cause.** The prelude had a raise with no value in place of the 20. That was counted as a change that was kept, so the watch was not blind.

**Fix.** That of [the late TWICE](late-twice-missed-overlapping-holds.md): a record that was replaced counts as lost. A blind watch's detection also showed the 500 as the value of the interval that began at 600. It now leaves out values that an omission follows.

**Cost.** Such an entry has no `values`.

**Tests.** `BlindnessTest.forDoesNotCountAcrossAValueThatWasLeftOut` and `aValueFromBeforeAnOmissionIsNotShownAsTheIntervals`.
