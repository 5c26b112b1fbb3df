# A restart matched a predecessor that it could not see

Found by the tester of the suspects, a model.

**Showed as** a false alarm between a killed Java process and its restart in a container, while the shipper was paused
or dead.

**Cause.** The restart passed the history over with a doubt. That covered what the old process had heard, but nothing
ended its open intervals.

**Fix.** All three probes also mark such a history as unrecorded, so that a gap ends it.

**Cost.** If the unseen process lived after all, its history still ends with that gap.

**Tests.** `RestartTest.aGapEndsTheIntervalsOfOneThatItCannotSee`.
