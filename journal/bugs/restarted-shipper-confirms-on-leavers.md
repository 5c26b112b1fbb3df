# Nodes that had left confirmed a restarted shipper's history

Found by the tester of the stores, a model, on five real nodes.

**How it showed.** Two nodes were cut off, and left the cluster. A shipper restarted on their side of the cut. They confirmed its history, the spool was freed, and no member had a byte.

**Cause.** Only a shipper's memory kept pages from a silent leaver. A new shipper shipped under the first view that any store gave it.

**Fix.** A shipper writes no page until it has registered and a majority has then confirmed its view. The order matters: a leave that begins later must wait for this host's lengths. It does the same after a restore.

**Cost.** A shipper that starts while the ledger has no majority ships nothing until it has one. Otherwise its first page is one round trip later.

**What the fix stirred up.** Two fault tests of the simulation then failed, and neither was changed.

- In `SilentHoldersTest`, other random draws had a stream begin just after its holders were paused. Waiting 0.5 s for a dial took it past the limit, as it did in 3 seeds of 100. A dial now gets the 0.3 s that a sync gets.
- In `OneBadNodeTest`, stores with room for 128 unconfirmed bytes could not make up for the later start, since they told each other their positions only at ticks. A store that has stopped reading now tells its peers at each sync.
- Our first guess for both was that the question had gone to the failed store. That was wrong, but a question now turns to another store after 0.3 s, not 1 s.

**Test.** `DispatcherTest.storesGetNoPagesFromANewShipperUntilAMajorityHasConfirmedTheirView`. `CutOffLeaversTest` plays the story in the simulation.
