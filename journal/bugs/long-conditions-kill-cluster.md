# Accepted watches with long conditions ran every node out of heap

Found by the tester of the cases' twins, a model.

**Showed as** `OutOfMemoryError` on nodes of 1 GiB after about 190 watches of 20,000 terms, and again after each restart.

**Cause.** `CatalogLimit` checked `start`, a late roster and re-arming, but not `watch add`.

**Fix.** An addition is refused if the watches of all stored runs would take an eighth of the heap.

**Cost.** With 1 GiB that is about 16 million ASCII characters of conditions, or 130,000 short watches.

**Test.** `CatalogLimitTest.theTextOfOneRunsWatchesIsBoundedAndRemovingOneMakesRoom`.

## Keys in other scripts still did

Found by the tester of the newest fixes, a model. 179 accepted watches with Chinese keys ran a node of 1 GiB out of heap, again after each restart. In ASCII it lived, with 780 MiB in use.

**Cause.** Each character counted 4 bytes, whatever it took in a string or a buffer, and a checker's copies of a condition did not count.

**Fix.** Text counts by the larger of its two forms, and a condition eight times.

**Test.** `CatalogLimitTest.textCountsByItsBytesInAnyScript`. Its other tests' keys are half as long, so they weigh what they did.

## Requests that came at once passed the limit together

Found by a model that read the code. Each `watch add` was checked against a catalog that had none of the others yet. So were `start`, a late roster and `watch rearm`.
A real node with room for three more requests accepted all of ten that came at once. It now accepts three.

**Fix.** As [for terms](two-requests-pass-one-limit.md), the command says what it adds and how much room the node saw, and the ledger refuses it if others have taken that room. The node then checks again.

**Cost.** A new command and a new field in version 6 of the ledger's format. A re-arming that is overtaken at the limit is told to ask again.

**Tests.** `CatalogLimitTest.ofTwoAdditionsAtOnceThatDoNotFitTogetherOneIsRefused`, and the two after it.
