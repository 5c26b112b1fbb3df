# `explain` blamed the clocks for an overlap that was too short

Found by the tester of this round's changes to the search, a model.

**How it showed.** Under `FOR 5s`, two processes on one machine overlapped for 0.2 s and never talked. `explain` said that they were too far apart, and that the clocks differ by at least 604.8 ms.

**Cause.** The sentence on clocks holds only if messages lead from the end to the start. It was also said when a limit on the wall clock alone had ruled the pair out.

**Fix.** With no such messages, `ExplanationLayout` says how long the two held together, or how far apart they were, whichever came first.

**Cost.** None.

**Test.** `ExplainOptionTest.aNearMissOfForBlamesNoClock`.
