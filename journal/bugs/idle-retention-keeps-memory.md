# An idle run with a short retention keeps other idle runs' watches waiting

**Open.** Found by the tester who reviewed the fixes, a model (`fixes-idle-retention-keeps-memory`).

**How it showed.** On 256 MiB, four runs had 1,800 keyed watches each, and all programs were alive and idle. One had a retention of 4 s. It got its 1,800 detections. The others stayed at about 1,324 for 150 s, and one still did after seven minutes, with the node at up to a whole core. Nothing was lost: all came after `finish`. With no retention, all came within 75 s.

**Cause,** from reading. Each survey for a trim ends the run's rest at once, with no deference to runs that want room. Opening then starts its idle time afresh. So it is seldom closed when another run looks for room, and takes its part back if it was.

**Fix.** None was tried. A survey could defer as a sighting does, but that holds trimming back, and needs a limit and a named hold.

**Test.** `SharedMemoryTest.aSurveyDoesNotTakeBackTheRoomThatAnIdleRunHasMade` is expected to fail. It shows one lost turn, with surveys far more frequent than a node's. No test shows the long stall.
