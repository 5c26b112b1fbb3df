# Deleted runs piled up until no shipper could connect

Found by the tester of `operator`, a model.

**How it showed.** After 11,000 runs with the longest names had been deleted, every shipper dropped its links with "frame length exceeds 8388608". Nothing was shipped again.

**Cause.** The ledger keeps every deleted name, and a store sent them all in each view, as one frame.

A developer, a model, then showed the same with 11,000 runs that were not deleted.

**Fix.** `ViewParts` sends each run once on a link, and again when it changes, in parts. The shipper puts the view together again, so none of its rules changes.

**Cost.** Wire 5, which is unreleased, has one more message. Each deleted name still takes heap, in every node and once for each of a shipper's links.

**Tests.** `ManyDeletedRunsTest`, `ViewPartsTest`.
