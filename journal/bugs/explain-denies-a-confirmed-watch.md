# `explain` denied a watch that had just been confirmed

Found by the tester of the core, a model.

**How it showed.** A follower had lost its link to the leader. A client added a watch on a healthy node and asked that node to explain it. The answer was 400, "has no watch".

**Cause.** The node passed the question to the lagging one, which checked the run, and which looked the watch up in its own copy of the ledger.

**Fix.** The node that answers catches up first. The question then waits until the checker has heard of that very watch, so it is not answered for an earlier one of the same name.

**Cost.** One more round trip to a majority for each explanation.

**Test.** `ResumptionTest.aNodeThatLagsCatchesUpBeforeItExplainsAWatch`.
