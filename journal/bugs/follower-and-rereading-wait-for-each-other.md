# A matcher and the rereading that it followed waited for each other

**How it showed.** A checker never went idle on a history whose clock jumps to the last Lamport time. No release had this.

**Cause.** A matcher that [follows a rereading](../following-a-rereading.md) moved on only when a pass had read something. After empty passes it still gave its old time.
The rereading then read no further, since no matcher was near its front, and did not end, since one still followed it.

**Fix.** A matcher moves on with every pass, empty or not.

**Reach.** It takes a jump of the clock near the end of all histories, so that passes are empty until they are beyond the index. With 67 smaller jumps, the same case went idle.
But two property tests of sound histories also never went idle at `eb20a3a9`, in `DeathsTest` and `MissingHistoryTest`. They pass with this fix and without the rule that made walkers wait. Which of the two ended it was not tried.

**Test.** `BadBytesTest.wellFormedRecordsInASenselessOrder`, seed 750, which `testing/run --all` plays.
