# A late watch's interval began wherever the trim had got to

Found by the tester of the checking, a model.

**How it showed.** `depth@a > 100 AND draining@b FOR 20s` was added after a trim. Its detection showed intervals that shared 3 s, though the gauge had never changed.

**Cause.** A blind watch cannot know when a comparison or a keyed `NOT` came to hold. `DetectionAdjuster` put that start at the cut of the oldest base, which moves on with each trim.

**Fix.** Each base carries on where the watch first saw each such history (`Blindness`), and the start is put there. A history whose prelude has every record of those flags keeps its true start.

**Cost.** About 20 bytes in a base for each such watch and history.

**Test.** `BlindnessTest.anUnknownStartStaysWhereTheWatchFirstSawTheHistory`.
