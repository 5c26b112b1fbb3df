# A far node became every host's relay

**How it showed.** With one of three nodes 80 ms away, the median delay went from 41 to 125 ms for as long as that lasted. At 0.5.0 it did not move.

**Cause.** The racers leave a slow or far node. It then checks the fewest runs, which is how hosts choose [their relay](../relay.md).

**Fix.** A store whose node the ledger has marked as slow comes last, as one that has just started does. In one play the medians were 43 ms with no fault, 42 with the far node and 46 with a slow disk.

**Test.** `RelayTest` has the store's rule. Only that play covered the way from the ledger to the store.
