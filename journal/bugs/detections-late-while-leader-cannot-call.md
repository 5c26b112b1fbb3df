# A leader that could not call out still passed for alive

Seen in the audit, and explained by the tester of `history`, a model.

**How it showed.** Detections were up to 1.6 s late.

**Cause.** The leader answered pings, so no early election chose the follower with the best log. On the plain timers the shorter log stood first, or both stood at once.

**Fix.** A leader that no majority has answered for 250 ms denies that it leads when it is pinged.

**Cost.** A leader that has just come out of a pause of that length may be replaced.

**Test.** `VoterTest.aLeaderWhoseCallsGoUnansweredDeniesThatItLeads`.
