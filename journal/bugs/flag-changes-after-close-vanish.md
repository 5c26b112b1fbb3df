# Changes after close() vanished

Found by the tester of `probes`, a model.

**Showed as** a false alarm for a clean handover, and a false `never-held` for a real overlap, with no gap.

**Cause.** A closed probe dropped a change, and went on making sound stamps.

**Fix.** The first such change makes later stamps unreadable, and sets the header's **unrecorded** mark. A shipper seals a marked history again, with a GAP. If the spool has been archived, the probe brings it back.
The mark is the one that a forked child with no spool leaves, so that child's loss now shows even if its parent's history had ended, or an older shipper had sealed it.

Going on with a RESTART was rejected: it lowers every flag, so `NOT` terms would match falsely.

**Cost.** A GAP may follow a closing mark. The spool has version 2, so that an older shipper cannot miss the mark. A program that changes flags after its close now ends `incomplete`.

**Tests.** `UnrecordedChangesTest`, and `PythonProbeTest.aChangeAfterTheCloseLosesTheClockAndGivesAGapEvenFromTheArchive`.

## Its gap hid the matches of other processes

**Showed as** a missed match of two other processes, with `direct` stamps, once the process had restarted and sent to one of them.

**Cause.** Every gap was taken to hide receives, so any earlier end might have reached the start through it.

**Fix.** The gap that a sealer or a closing Java probe writes for the mark has a cause of its own. It stands for no receive, for the checker or for `verify`, since the stamps after such a change are unreadable.
A closing Python probe keeps the old cause, which it writes only for a child with no spool: it ends in two steps, and another thread's receive can be dropped between them.

**Cost.** None. Earlier readers take the new cause for an ordinary gap.

**Tests.** `GapCausesTest.aChangeAfterTheCloseHidesNoMatchOfOtherProcesses`, and `VerifierTest.aChangeAfterASendersCloseLeavesAMatchProven`. The first now makes a real change after a real close, where it had a full spool stand in for that.
