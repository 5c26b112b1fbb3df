# One term's keys hid that another had the wrong number of parts

Found by the tester of the verdicts, a model.

**How it showed.** `lock[$k,$x]@a AND lock[$k,$y]@b` ended `never-held`, where `a` raised `lock[7,write]` and `b` only `lock[7]`.

**Cause.** `KeyCounts` noted the numbers of parts by flag, over all of the watch's processes.

**Fix.** It notes them by process, and each term asks about its own.

**Cost.** Two bits for each process and each term whose key has parts.

**Test.** `ShapesTest.theKeysOfAnotherTermsProcessDoNotCount`.
