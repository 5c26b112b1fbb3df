# A test backed up a voter that had yet to log what it showed

Found by CI.

**How it showed.** `ForcePlanTest.allGoOnFromItWhateverPeersTheyKnow` once had 30 of 40 detections after a restore.

**Cause.** The test was wrong. A voter that has just been seated may still get an entry as an observer, before Raft
brings it. The test stopped it as soon as it showed the entry, so no backup had that entry. With random delays in the
observer and in the appends, 3 of 46 runs failed in that way. In each, the backup's log ended one entry before what the
node had shown, and it was the best log.

**Fix.** The fixture's `assertComplete` also waits until a voter has the entries in its own log. Tests that stop a voter
and then rely on its disk call `assertStored`, which first waits for its vote. With the same delays, 52 of 52 runs then
passed.

**Cost.** None. The product is unchanged.
