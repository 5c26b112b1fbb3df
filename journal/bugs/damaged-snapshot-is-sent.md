# A voter sent its snapshot unchecked

Found by a model that read the code. The receiver refused a damaged one, but only after the whole transfer.

**Cause.** A voter checked its snapshot only now and then, or after a transfer had failed.

**Fix.** It checks the snapshot before it sends it to a follower or lists it for an observer. A check counts for 30 s.

**Cost.** A transfer first waits for a heartbeat, and for one reading of the snapshot.

**Tests.** `RaftSnapshotsTest.aDamagedOneIsNotClearedForSending` and `PromptAppenderTest`.
