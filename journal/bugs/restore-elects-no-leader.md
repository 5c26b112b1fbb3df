# A restore elected no leader

Found by the tester of the tools, a model.

**How it showed.** After the restore of a rolling backup, `cluster force` exited with 2, and all four nodes waited for a
leader.

**Cause.** The best log was that of a new voter. Ratis gives no vote to a candidate that the voter's own log does not
name, and the other logs were from before that change.

**Fix.** All nodes follow [one plan](force-makes-two-ledgers.md), and a voter now votes for a stranger that has a better log
(`OwnVote`). Any other voter that is no mere copy is let in after 10 s, once the best log votes.

**Cost.** None.

**Tests.** `ForcePlanTest.allGoOnFromItWhateverPeersTheyKnow`.
