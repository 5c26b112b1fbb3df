# Candidates that failed to store a vote never stood again

Found by the tester of `storage`, a model.

**How it showed.** After a few seconds with no file handles, or with full XFS disks, no leader was ever elected.

**Cause.** Any exception ends the thread of Ratis's election, and leaves a candidate. That was noticed only if the file was empty or the disk had exactly no room.

**Fix.** A candidate that asks for no vote for 2 s starts over, whatever the cause. Such restarts do not count against its files while the disk fails for others too.
The rest between tries is 1 s, where it grew to 10 s.

**Cost.** A candidate whose disk stalls for 2 s also starts over.

**Tests.** `FailedWriteTest.candidatesThatCouldNotStoreTheirVotesStandAgain`, and `votersThatWereOutOfFileHandlesDuringAnElectionRecoverByThemselves` with real processes.
