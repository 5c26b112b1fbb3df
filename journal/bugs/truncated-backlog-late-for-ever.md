# A history whose backlog was truncated stayed late for ever

Found by a tester, a model, as a lead.

**Showed as** a run that never settled, with a bare `EOFException` as its only cause.

**Cause.** The shipper gave a history up only if a file of it [was missing](deleted-backlog-late-for-ever.md). One that was too short was tried again for ever.

**Fix.** The same rule holds for both. Once the process is gone, and the run has finished or the host is to retire, the history is a lost gap: "its spool was truncated before the history was stored in full".
The error names the file. Other errors are still tried again.

**Cost.** None known.

**Test.** `DeletedBacklogTest.itIsLostIfOneFileOfItsBacklogIsTruncated`.
