# A forced candidate that could not win kept deposing the others

Seen in the audit, and explained by the tester of `history`, a model.

**How it showed.** While the leader could call out but not be called, detections stalled for up to 5 s.

**Cause.** A follower stood early, but the other had one entry more and refused. With the old leader silent, each round timed out, and Ratis skips the pre-vote in every round of a forced election.

**Fix.** The calls of a forced election time out after 200 ms, within its first round. Ratis then counts it as lost, and the voter goes back to pre-votes. That covers hand-overs too.

**Cost.** A forced election among voters whose syncs take over 200 ms fails, and the usual timers decide.

**Test.** `VoterTest.aForcedCandidateThatCannotWinGoesBackToPreVotes`.
