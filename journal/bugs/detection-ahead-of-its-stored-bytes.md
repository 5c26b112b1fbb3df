# A detection was ahead of its stored bytes

**Symptom.** On seven nodes, `/api/histories` could end before the event of a detection that had just been listed. `verify` reads in that order.

**Cause.** Stores tell a node that checks of each sync at once, and each other only every 100 ms. If no holder checks the run, the detection is out before any holder knows that its page is confirmed.
With three nodes a holder always checks, so no test saw it. It turned up when a test of stand-ins listed a run just after its verdict.

**Fix.** Each node also says how far its checkers may have read, and the listing waits up to a second for the stores to reach that. Telling all stores of each sync would cost messages at every tick, for a rare reader.

**Test.** `SilentStoresTest.theBytesOfADetectionAreListedAsSoonAsItIs`.
