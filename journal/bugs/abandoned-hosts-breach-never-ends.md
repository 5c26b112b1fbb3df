# The breach of an abandoned host never ends

Found by the tester of the clocks' fixes, a model, on real programs.

**How it showed.** A host that was 200 ms fast died, and was abandoned 12 s later. Later overlaps between good clocks were gaps.

**Cause.** The ledger ends such a breach at another host's report of calm, and those had been sent before. A shipper should send another when the hosts change, but its view has only its own name.

**Fix.** When such a host goes, the ledger calls the roll, and ends the breach at the time of the first answer from a checked clock. The shipper's second report of calm is gone.

**Tried.** Ending it at a calm that was reported before the host went. That is unsafe: two hosts can differ from each other for minutes while a third, between them, was calm long ago.

**Cost.** One roll call.

**Test.** `ClockRulesTest.theBreachOfAHostEndsIfItIsAbandonedOnceTheOthersAreCalm`.
