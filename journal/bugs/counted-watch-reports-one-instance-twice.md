# `AT LEAST` beside `ALL` reported one instance several times

A lead that a model left, shown by a test of the checker.

**How it showed.** `AT LEAST 1 up@* AND c[1]@$a AND ALL c[1]@*` gave a detection for each process, all with the same cut. Without the count it gives one, since every binding has the same terms.

**Cause.** With `AT LEAST`, or with over 64 combinations of namesakes, `ALL` is not spelled out. So a variable's term that `ALL` has too still made another instance.

**Fix.** Such terms are left out of the id under which a match is reported, and out of the choice of its binding. The search leaves them out too, unless the process has a namesake.

**Cost.** Those detections have another id than before. One that was stored under the old id is still recognised, for its own binding.

**Test.** `SameTermsTest`. `AtLeastTest` now also counts the ids against the oracle's instances.
