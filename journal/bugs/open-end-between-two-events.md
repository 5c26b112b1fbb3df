# An open interval's end was too early while a watch followed a rereading

Found by `PartitionsTest.historiesThatGrowBetweenTurnsGiveTheOraclesAnswers`, at seed 207. No release had it: it came with [following a rereading](../following-a-rereading.md).

**How it showed.** The match was right, but an open interval ended at its process's previous event, though the checker had seen the process alive later.

**Cause.** A search that was behind used to stop just before an event, and an open head took its end from that event. One that follows a rereading stops where the pass does, which can be between two events.

**Fix.** `CutMember` looks up the next event of an open head, or takes the last sighting if there is none. Doing so in `HistoryScans.through` would decode a block for each process, which following is there to spare.
