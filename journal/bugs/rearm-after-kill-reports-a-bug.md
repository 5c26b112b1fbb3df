# A re-arming just after a kill gave a gap that reported a bug

Found by the tester of the verdicts, a model. No release had it.

**How it showed.** An outage watch was re-armed after the primary was killed, and before its shipper found it dead. The new arming reported the outage. The old one got the gap "a match started after its arming had ended".

**Cause.** The matcher goes by the earliest time at which the outage can have begun. The detection shows the latest, and `ProofCheck` and the ledger go by that.

**Fix.** A proven outage belongs to the arming in which the death was found. `FOR` has shown that all its intervals lasted beyond that time, so the later arming has the match.

**Rejected.** Ruling such a head out before it is judged. A match that may have come and gone while the death was unseen would then have lost its gap.

**Cost.** Such an outage is reported once, though it may have begun just before the re-arming.

**Test.** `OutagesTest.oneThatBeginsAtADeathBelongsToTheArmingInWhichThatWasFound`.
