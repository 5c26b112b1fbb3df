# A TWICE that was added again missed a trimmed pair

Found by the tester of the checking, a model.

**How it showed.** A key was marked twice, detected and trimmed. The watch was removed and added again with a `since`, and ended `never-held` with no gap.

**Cause.** The base had been made for the same condition, so the new watch was not blind. But no matcher proposed a key both of whose holds were in its base.

**Fix and cost.** Those of [the key that the racers lost](twice-waiting-key-lost-by-racers.md). The pair is now detected.

**Test.** `TrimmedTwiceTest.aWatchThatIsAddedAgainWithASinceFindsThem`, with numbers and with short and long texts.
`HoldsTest.aWatchThatComesAfterATrimMissesNothingWithoutAGap` holds random watches with holds to the oracle.

**The same elsewhere.** Under `TWICE settled[$p]@* AND $p > 5`, a key that is no number is a gap. A new arming lost that gap once the key was trimmed, and now gets it from the base: `aTrimmedKeyThatAnOrderCannotCompareIsAGapForANewArmingToo`.
