# `status` was clean after intact voters had given way to an old disk

Found by the tester of the operator's tools, a model, with [the old disks of a small cluster](old-small-cluster-goes-on.md).

**How it showed.** A founder's old disk went on alone. The two intact voters met it, set their files aside and exited. Five detections were gone, and `status` named no problem.

**Cause.** `status` asks only members, and the old ledger did not have these nodes as members. A member spoke of its set-aside files only until it restarted.

**Fix.** A node tells the ledger that it lacks commits, before it sets files aside or halts. The ledger keeps that note for a node that is not a member, and `status` shows it until the node joins or a user runs `cluster leave`. A node that is refused as no member first waits until its log has been compared. The directory's name says that it holds lost commits, so a member finds it again at each start. The ledger's page has the steps that bring the intact ledger back. They brought back all five detections in the tester's scene.

**A limit.** The intact voters [still give way](old-small-cluster-goes-on.md). This fix was worked through on the code, and not written: mark a forced era in its terms, and give way only to that. But one unforced disk in a documented restore chooses a later era than the forced one. And the old disk has the same group and voter id as before, so its term deposes the intact leader in Ratis, before admission is asked. The two ledgers would have to be kept apart in the transport.

**Cost.** After a force too, `status` names lost commits until a user removes them. Ledger 8 has two more commands.

**Tests.** `OnlyVoterTest.aLedgerNamesAStrangerWhoseCommitsItLacksUntilAUserGivesThemUp` and `aMemberStillSpeaksOfItsLostCommitsAfterARestart`, and `RestoredVotersTest.statusNamesAStrangerWithLostCommitsUntilItLeaves`.
