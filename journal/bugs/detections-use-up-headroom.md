# A backlog of detections used up the ledger's room

Found by the tester of `operator`, a model.

**How it showed.** History filled three equal disks, and stopped short of the last 32 MiB. The checkers went on committing detections from it until the ledger had no leader, and no run could be deleted.

**Cause.** `Headroom` held back only the store and the checkers' files.

**Fix.** While detections come, a node asks the voters for their free space (`LedgerRoom`). If those with 24 MiB are no majority, detections wait in their outboxes (`DetectionGate`), as they do with no quorum.
A look at the node's own disk would not do: another node would step in, and fill the same ledger.

**Cost.** A question to each voter a second, or up to 50 once they have under 512 MiB. Detections stop 24 MiB sooner, and hold up trimming while they wait.
While a voter is silent a look takes a second, in which a flood can still pass the line.

**Test.** `HistoryFillsDiskTest.detectionsWaitAndLeaveRoomToDeleteARun`.
