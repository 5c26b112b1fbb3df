# Two racers between them trimmed a key that waited under TWICE

Found by the tester of the checking, a model.

**How it showed.** Under `TWICE settled[$p]@worker-* AND audited@auditor`, a key was marked twice while one node was paused. After some trims and a re-arming, `audited` rose, and the watch ended `never-held`.

**Cause.** A base had only a hash of each key, so a matcher that started there proposed a key only at a hold that was kept. Each checker kept the hold that it had taken second. The racers had taken them in different orders, so each let one into a base.

**Fix.** A base has each key itself. A matcher that starts there crowds every key with two holds, and proposes them all once it has passed the cut. No history is kept for such a key any more, so nothing depends on the order.

**Cost.** In the ledger, a key that is not a number takes its length in place of 20 bytes, and a long one about three times that. A pair whose text a base of format 5 lacks is a gap. Both holds of a detection may now have been trimmed, and then have no note.

**Tests.** `TrimmedTwiceTest.aKeyThatWaitsForAnotherTermNeedsNoHistory` and `aTextThatAnOlderFormatLacksIsAGapForANewArmingOnly`.
