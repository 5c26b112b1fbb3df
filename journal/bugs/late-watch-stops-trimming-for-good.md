# A late watch could stop all trimming

Found by the tester of `core`, a model.

**How it showed.** A job held a flag once and ended, with no message after that. A base covered it, and a watch on the flag was then added. Nothing more was trimmed, and no hold was named.

**Cause.** The watch rightly keeps the job's interval, which anyone may yet match. The next base could not go back behind the newest one's cut, which has that interval, so none could be made.

**Fix.** The cut goes back, if all that the watch needs in it is of processes that have ended. A checker, or a snapshot, that finds less of a history in the new cut starts again
the watches that could use that history, since they may have freed it. For a live process the base still waits, and `status` names it: that mostly ends by itself.

**Cost.** The watches that start again check all kept history once more, and their detections wait for that.

At first a checker said which processes had ended only for a run with no gap or damage, so other runs still waited. It now always does, and counts a history that was given up as ended.

**Left open.** A run in which nothing at all would be left of the cut still waits.

**Tests.** `TrimmingTest.trimmingGoesOnThoughALateWatchNeedsAnEndedProcessInTheNewestCut`, and `CutGoesBackTest` against the oracle.
The first takes 21 s, nearly all of it by the clock: half a retention of 8 s until the first base, one until that base is trimmed to, and one more for the base that can be made only then.
`LateWatchTest.aBaseCanFollowThoughALateWatchNeedsAnIntervalInTheNewestCut` asked for a cut that has all of the newest, which would lose the match. It now requires one that lacks just that interval.
