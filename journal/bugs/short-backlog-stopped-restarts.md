# A backlog that was too short kept an application from starting

Found by a tester, a model, who tested the fix for [holes in a backlog](hole-in-a-backlog-read-as-records.md), which caused it. No release has it.

**How it showed.** The newest overflow file was deleted or truncated. About 15 restarts later, `Probe.open` threw "the disk has no room to continue" at every start.

**Cause.** A short file counts as a full disk, but never clears. Each restart used some of the reserved bytes, until none were left for a RESTART.

**Fix.** The Java and Python probes pass over a history that has no room for a RESTART, and go on in another with a DAMAGE, since they follow all that the old one had heard. Python does the same for a double, as Java did.

**That fix raised a false alarm,** found by another tester, a model. The old history had closed with a flag down. No RESTART ever ended that interval, and an interval with no end matches any later start,
tainted or not. So `NOT up@a AND x@b` was detected, though b had heard that the new life of a was up. It showed only with vector stamps, since direct ones happened to use up the reserve in the middle of a gap.

The probe that passes a history over now sets its **unrecorded** field, which is a word of the header and needs no room. The shipper then seals it again with a GAP, which ends the interval. It does so before it lists the history,
and until then the checker does not take the interval for endless. Keeping room for one last RESTART was the other choice, but the restart after that one would have the same problem.

**Cost.** The lives before the reserve runs out are still in the old history's gap. If a disk is really full and a new spool cannot be created, `open` throws as before.

**Test.** `HoledBacklogTest.aHistoryThatIsPassedOverMatchesNothingLater`, `HoledBacklogTest.aRestartWithNoRoomStartsATaintedHistory`, and Python's `test_a_restart_with_no_room_leaves_a_gap_and_starts_a_tainted_history`.
