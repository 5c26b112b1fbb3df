# `DeathsTest` expected a gap for a match that was still waiting

Found by `DeathsTest`, at seed 7100435. The test was wrong, and the checker is unchanged.

**How it showed.** The test expected "it died unseen" for an outage, and the checker gave no such gap. That looked like a false `never-held`.

**Cause.** One process opened at 0.5 s and died unseen before 4 s. Another opened at 1 s, was not seen again, and never ended. An outage of half a second had
its length at 1 s only if the first had lived until then. But it was certain if the second lived until 1.5 s, so the checker waited for the second, and named
its unfinished history as the gap. The verdict was thus `incomplete`. The test took every match that is possible but not certain for one that only a death decides.

**Fix.** The oracle says which open intervals of a possible match have yet to last long enough (`Answer.tooShortSoFar`). For such a match the test demands a gap
for each of their processes, and none for the death. It demands what it did before of every other match.

**Test.** `DeathsTest.anOutageThatAnUnfinishedHistoryMayYetProveWaitsForIt` failed before. It also shows the detection if the second process is seen again, and the gap for the death if it ends.
