# A leadership that a suspension ended had no stamp

Found by the tester of `adapters`, a model.

**How it showed.** A leader lost its connection, led again, and was killed much later. Its first interval matched its successor.

**Cause.** Only `close` left a stamp.

**Fix.** `notLeader` leaves one too, after the application's listeners. It arrives only if the session survives, so a leader that is cut off is still detected.

**Test.** `HandoverTest.aLeadershipThatASuspensionEndedIsOrderedBeforeTheSuccessorOfAnExpiredOne`.
