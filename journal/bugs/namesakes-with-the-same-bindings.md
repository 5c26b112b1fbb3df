# Two instances over namesakes had the same bindings and cut

Found by a tester, a model.

**How it showed.** `up@$p AND busy@$q`, on two processes named `a`, gave two detections that differed only in their hashes.

**Cause.** A cut told namesakes apart, but bindings had only names.

**Fix.** If namesakes have different terms in an instance, a variable's value is `name#history`, as in the cut. `verify` then checks just that reading.

**Cost.** A program that reads those bindings sees the longer form.

**A second form.** A term that names the process has no variable, and a variable that is also a key must keep the plain name. The bindings now have a further entry for those, `@a` or `@$p`, whose value is `name#history`. `verify` does not use it, and accepts any reading that holds.

**Tests.** `SharedNameTest` and `OpenLimitsTest.namesakesInEachOthersPlaceHaveOtherBindings`. `soDoesATermThatNamesThem` and `soDoesAVariableThatIsAlsoAKey` have the second form.
