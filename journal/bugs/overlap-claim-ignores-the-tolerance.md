# "Overlapped on the wall clock" ignored the tolerance

Found by the tester of the clocks, a model.

**How it showed.** With clocks 0.8 s apart under a tolerance of 1 s, a real overlap was `false`, and intervals that were apart were `true`.

**Cause.** `WallOverlap` compared raw times.

**Fix.** It compares each end with the last start on each host, as the limits do. The field is left out where the clocks could decide it.

**Cost.** Fewer detections across machines have the field when they are made. The final report settles those whose intervals went on.

**Test.** `DifferingClocksTest.soMustAClaimOfOverlapOnTheWallClock`.
