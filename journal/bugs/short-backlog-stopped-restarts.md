# A backlog that was too short kept an application from starting

Found by a tester, a model, who tested the fix for [holes in a backlog](hole-in-a-backlog-read-as-records.md), which caused it. No release has it.

**How it showed.** The newest overflow file was deleted or truncated. About 15 restarts later, `Probe.open` threw "the disk has no room to continue" at every start.

**Cause.** A short file counts as a full disk, but never clears. Each restart used some of the reserved bytes, until none were left for a RESTART.

**Fix.** The Java and Python probes pass over a history that has no room for a RESTART, and go on in another with a DAMAGE, since they follow all that the old one had heard. Python does the same for a double, as Java did.

**Cost.** The lives before the reserve runs out are still in the old history's gap. If a disk is really full and a new spool cannot be created, `open` throws as before.

**Test.** `HoledBacklogTest.aRestartWithNoRoomStartsAHistoryInDoubt`, and Python's `test_a_restart_with_no_room_starts_a_history_in_doubt`.
