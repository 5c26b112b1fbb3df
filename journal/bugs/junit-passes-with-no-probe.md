# A test that no probe joined passed

Found by the tester of `adapters`, a model.

**How it showed.** Two replicas opened their own probes and both led, and the watch was never held.

**Cause.** The run finished with an empty roster, on which a watch with variables has no instance.

**Fix.** It finishes with no roster, so each watch is incomplete, and the failure says how to join.

**Test.** `CutwatchExtensionTest.aRunThatNoProbeJoinedIsIncompleteAndSaysWhy`.
