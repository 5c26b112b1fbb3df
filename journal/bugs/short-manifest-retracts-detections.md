# One flipped bit in a snapshot's manifest erased all detections

Found by the tester of the stores, a model.

**How it showed.** The voter started with a clean status and no detections, and gave that snapshot to replaced nodes.

**Cause.** RocksDB takes a damaged manifest for one with a torn end, and opens with fewer files. Nothing else covered it.

**Fix.** Each snapshot has an inventory of its files. Every check also holds the table against the catalog's counts, which covers snapshots of earlier releases. A start, the scrubber and each receiver use that one check. A sender does not check first, but is made to by a refusal.

**Cost.** A new file in each snapshot. A check reads the blocks of detections once more. Damage to any file of a snapshot now counts, even to one that RocksDB could do without.

**Test.** `RaftSnapshotsTest`.
