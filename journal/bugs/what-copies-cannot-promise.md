# Losses that three copies cannot prevent

Found by reading the documents against the brief; the readers were models. [Two of three voters' disks](two-of-three-disks-lost.md) has its own page.

**Two lost disks can destroy confirmed history.** Bytes are confirmed at two copies, so that one slow or dead node delays nothing. The third follows within about 80 ms, or once its node is back.
If those two disks are lost first, the bytes are nowhere. Confirming at three would stop all shipping whenever one node of three is down, and three lost disks would do the same.
Whatever the other disks hold is kept, and the verdict is `incomplete`. The audit's `every-copy-gone` plays it, and `TwoLostDisksTest.confirmedHistoryCanStillBeRead` is expected to fail.

**A spool is not synced, and has a limit.** A host that loses power loses what it had not shipped, and a long outage loses what passes the limit.
Syncing before a call returns, or waiting for room, makes the application wait for the debugger, which the brief also forbids. With a finite disk and a cluster that is away for long enough, one of the two promises must go.
Those bytes were never confirmed, and the verdict names the gap. The audit's `host-rebooted` and `spool-limit` play it.

**A voter that is set back with its memory, or wrongly vouched for, can lose commits.** Take a voter's machine as it was before some commits, while the only other voter that has them is down.
It and the third voter hold just what they would hold had those commits never been made, and in that execution they must go on. Only waiting for every voter after every restart would tell the two apart, and a user's word is there to end that wait.
`RollbackTest.aMachineThatIsSetBackWithItsMemoryLosesNoCommit` and `aWrongWordLosesNoCommit` are expected to fail.
