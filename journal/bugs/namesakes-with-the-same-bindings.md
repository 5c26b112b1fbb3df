# Two instances over namesakes had the same bindings and cut

Found by a tester, a model.

**How it showed.** `up@$p AND busy@$q`, on two processes named `a`, gave two detections that differed only in their hashes.

**Cause.** A cut told namesakes apart, but bindings had only names.

**Fix.** If namesakes have different terms in an instance, a variable's value is `name#history`, as in the cut. `verify` then checks just that reading.

**Cost.** A program that reads those bindings sees the longer form.

**Still open.** Nothing shows which of two namesakes in one cut met a term that names the process, or whose variable is also a key.

**Tests.** `SharedNameTest` and `OpenLimitsTest.namesakesInEachOthersPlaceHaveOtherBindings`. `soDoesATermThatNamesThem` is expected to fail.
