# A kill and then a join gave a false alarm between healthy Kafka members

Found by the tester of `adapters`, a model. No release had it.

**How it showed.** With `max.poll.interval.ms=2000`, a was killed, b took over, and c joined within a second. The report had b and c as owners at once, and a gap at b.

**Cause.** b's assignment gave up after 1 s, but its background thread waited the whole 3 s for the stamp of a. b's release and its next read queued behind that wait, so c's own second ended before b's stamp was written.

**Fix.** The wait for a late stamp ends when the assignment gives up.

**Not done.** A gap whenever a shortened wait ends with the mark still there. Every kill would then make the run incomplete under such settings.

**Cost.** None. With such settings, a stamp that comes after the shortened wait is still missed, and the manual says so.

**Test.** `ReleaseStampsTest.aReleaseDoesNotQueueBehindAWaitThatItsAssignmentGaveUp`.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
