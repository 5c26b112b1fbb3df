# A resting run made small runs rest, and their outages came late

Found by the tester who reviewed the fixes, a model (`fixes-coveting-delays-small-runs`). It came with [the fix for a resting run that was overlooked](rested-run-waits-behind-idle-one.md), and was in no release.

**How it showed.** On 256 MiB, two runs had 1,800 keyed watches each. One stayed busy, and the other rested with waiting watches. Three more runs had one outage watch each, and their detections were up to 9 s late.

**Cause.** While the resting run wanted room, every run with no news for 2 s rested, though only the busy one could make that room. Each then sat out its pause and 10 s of deference. An outage has no news.

**Fix.** The account knows which open runs are idle. One rests for a resting run only if all idle runs together would make room, and the larger ones alone would not. The script's outages are now 0.6 to 0.8 s late.

**Cost.** None was measured.

**Left.** Any idle run still rests while an open run has waiting watches, or a run waits to be admitted. That is older, and is from reading.

**Test.** `SharedMemoryTest.aSmallRunDoesNotRestForOneThatALargeRunKeepsOut`. Three tests asked a new grant whether its memory was coveted, which was the bug. They now ask the account whether any run wants room.
