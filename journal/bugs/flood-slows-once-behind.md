# A flood of detections got slower once it was behind

One process hung with 1,000 locks, among 600 others that took them about 40,000 times a second, beside 1.5M messages a second. The checkers found about 5,000 matches a second at first, and then far fewer.

Each proof needs what the later holder had heard of the hung one, and the reverse. Both questions are about old events, and three things made them dear:

- A search forwards from an old event read every row of hearers up to the newest, since a late message can lie in any. `LaterPasses` now says from where on all rows are too late.
- What the hung holder had heard of a process was worked out again for each of its keys. `KnownEntries` keeps it.
- A watch that is far behind has old pages built again, and those begin after the hang. They could not show who had heard of the hung holder, so each proof scanned all history back to the hang.
  The frontier knows whether anyone heard of it, and who did last.

`HungHolderEffortTest` has a test for each of the first two, and `ProofEffortTest` two for the last. [The figures](../hard-loads.md) are with those of the other loads.
