# The ledger dropped a detection, and the watch ended never-held

Found by the tester of the checking, a model.

**How it showed.** A late watch with a keyed `NOT` was re-armed while a shipper was away. The match that then arrived had begun before the re-arming, but the watch ended `never-held` with no gap.

**Cause.** One start had [followed the trim](late-watch-start-followed-the-trim.md) past the re-arming. The ledger dropped the detection as too late for its arming, and took the checker's conclusion all the same.

**Fix.** The start stays put. Also, an arming that has ended takes a conclusion only from a checker that knew of the end. Such a checker applies the ledger's own test, `Arming.admits`, before it hands a detection over, and gives a gap if that fails.

**Rejected.** A gap for each detection that the ledger drops. A checker that has yet to hear of a re-arming rightly finds matches that belong to neither arming, so plain use would get needless gaps.

**Cost.** After a re-arming at the very end of a run, the verdict waits for the old arming to be checked again.

**Tests.** `RearmingRulesTest.neverHeldDoesNotRestOnACheckerWhoseDetectionWasDropped`, and `ProofCheckTest`.
