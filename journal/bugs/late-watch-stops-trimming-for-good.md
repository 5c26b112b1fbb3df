# A late watch can stop all trimming

Found by the tester of `core`, a model. **Open**, but for `status`, which now names the cause.

**How it showed.** A job held a flag once and ended, with no message after that. A base covered it, and a watch on the flag was then added. Nothing more was trimmed, and no hold was named.

**Cause.** The watch rightly keeps the job's interval, which anyone may yet match. The next base must not go back behind the newest one's cut, which has that interval, so none can be made.

**What it would take.** Passing over the interval would lose a match. A base that goes back would make each checker, and each snapshot, start its other watches again, since they have freed
what lies in the newer cut. That was not built.

**Test.** `LateWatchTest.aBaseCanFollowThoughALateWatchNeedsAnIntervalInTheNewestCut`, expected to fail.
