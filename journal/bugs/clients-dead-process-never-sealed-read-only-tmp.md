# A shipper with a read-only /tmp never sealed a dead process

Found by the tester of `clients`, a model.

**Showed as** "history not finished" for good, in a container with a read-only root and a long spool path.

**Cause.** A socket's address is short, so a deep one is reached through a link, which was always made in `/tmp`.

**Fix.** If `/tmp` refuses, the link is made in `/dev/shm`, which such containers can write.

**Test.** `OwnSpoolTest.aRestartWithAReadOnlyTmpFindsItsPredecessorDead`.
