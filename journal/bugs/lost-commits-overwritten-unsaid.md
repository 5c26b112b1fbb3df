# The last copy of lost commits was overwritten in silence

Found by the tester of the leads, a model.

**How it showed.** A voter was set back with its memory, and the cluster went on and took a snapshot. The voter with the
lost commits returned, and that snapshot replaced its log.

**Cause.** A purged entry could be compared only by its era, and these voters had begun no new one. "Cannot tell"
counted as agreement.

**Fix.** Snapshots keep where every term began, and a checksum of its first request, which has a random id. Voters that
go on without a commit must hold an election, so the logs differ in one of those, however old they are.

**What does not work.** By reading, a running leader that is set back with its memory could go on in its term, if the
voter that was away is back before it steps down, within a second. That is still noticed only while the leader's log
reaches back.

**Cost.** About 30 bytes for each election, in every snapshot.

**Tests.** `RollbackTest.theyAreKeptHoweverFarTheOthersHaveGoneOn`.
