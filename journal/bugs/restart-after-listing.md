# A history that was listed during a run was taken to have ended for good

Found by the tester of `core` and the tester of `clients`, both models.

**How it showed.** A shipper lists ended histories before the finish when it archives them, and at SIGTERM. Such a process restarted, and its records came a little late.
An interval that the restart had ended gave a false alarm. And 9 of 100 real overlaps of other processes were dropped, as if the restart's records were lost.

**Cause.** `Timeline.isFinal` and `isSpent` asked only whether the history had ended and was read as far as it was listed.

**Fix.** Both also need the finish, and every host's list. Even then a host that retired, or was abandoned, may have restarted the process since it listed it. So a history that
others have heard more of is late and not spent, and an open interval is taken never to end only while all that is missing has been named as lost.

**Cost.** After a host is abandoned, a match of a dead process's open interval is a gap if another start follows that host's lost records. With a retention, a listed process
holds trimming back for the retention, like any other that has died.

**Test.** `ListedEarlyTest`.
