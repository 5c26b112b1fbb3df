# A late TWICE missed two holds that had overlapped

Found by the tester of the checking, a model.

**How it showed.** One process took two overlapping holds of a flag and ended both. After a trim, `TWICE migrating@*` was added with a `since`, and ended `never-held` with no gap.

**Cause.** A late watch counted as blind only if a prelude had left out a rise of its flags. That count was made for the report's tallies, and passes over a hold within another.

**Fix.** The default is reversed. A base now says of each history which flags have lost any record (`Abridgement`), and a watch is blind unless none of its flags has. A base of format 5 or older proves nothing of a flag that ever changed.

**Cost.** Base format 6, with a few bytes more for each history. A late watch on an older base is blind more often.

**Tests.** `BlindnessTest.twiceHasAGapIfAHoldWithinAnotherWasTrimmed`, and `twiceHasNoGapIfThePreludesHaveEveryHold` for the other side.
