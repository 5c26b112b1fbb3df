# The breach of an abandoned host never ends

Found by the tester of the clocks' fixes, a model, on real programs. It is open.

**How it showed.** A host that was 200 ms fast died, and was abandoned 12 s later. Later overlaps between good clocks were gaps.

**Cause.** The ledger ends such a breach at another host's report of calm, and those had been sent before. A shipper should send another when the hosts change, but its view has only its own name.

**Test.** `ClockRulesTest.theBreachOfAHostEndsIfItIsAbandonedOnceTheOthersAreCalm` is expected to fail.
