# With full disks, a report showed nothing

Found by the tester of the promises, a model.

**How it showed.** A run's history filled three disks. After the finish, `report` exited with 4 and printed none of 19 committed detections. `notify --run` delivered none of them.

**Cause.** A checker's files had to leave the same room as history, so every checker failed once history had stopped. Both commands first wait for the verdicts, and that wait's error ended the one and held up the other.

**Fix.** Checkers may use a fifth of the ledger's room. If they fail all the same, `report` says why and shows what is committed, and `notify` delivers it.

**Cost.** Detections have up to 6.4 MiB less room on a full disk.

**Tests.** `FailedCheckersTest` and `HistoryFillsDiskTest.itsCheckerCanStillWriteItsFiles`.
