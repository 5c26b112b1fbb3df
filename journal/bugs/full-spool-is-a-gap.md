# A spool that fills before it is shipped loses history

A limit, which the [fault model](../fault-model.md) states.

**Shows as** a gap, and so no `never-held`.

**Cause.** The spool has reached its limit, or its disk is full.

**Why it stays.** With no shipper and finite room, a probe must drop records or stop the application. It drops them, and names the gap.

**Test.** `FullSpoolTest.oneThatFillsItsSpoolKeepsAllThatFitsAndNamesTheRestAsAGap`.
