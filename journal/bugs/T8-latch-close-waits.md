# Closing a latch waited 10 s for ZooKeeper

Found by the tester of `adapters`, a model.

**How it showed.** With ZooKeeper paused, `close` took 10 s, against 5 ms outside a run.

**Cause.** The stamps were a list in one node, so a release had to read it and then write it.

**Fix.** A stamp is the name of a child, and is created without a read or a wait. A latch also reads in the background.

**Cost.** The layout under `/cutwatch` changed, so all holders of a path need the new adapter. Other acquires still wait up to 10 s if ZooKeeper leaves just after the grant: a stamp cannot be accepted after the fact.

**Test.** `HandoverTest`.

**Since then.** No read or write is awaited for over 0.5 s. One that takes longer is a doubt, which is a gap only if a match depends on it: see [turns](../handover-turns.md).
