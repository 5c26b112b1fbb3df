# History after a hole was never trimmed

Found by a tester of restores, a model.

**How it showed.** A process ran on through a restore, and its history was abandoned. Under a retention, all that it wrote from then on stayed on three disks.

**Cause.** A store trimmed only up to a base's cut, and no cut can pass a hole.

**Fix.** `LastingHoles` finds the lost histories with bytes behind a hole, and asks every node where the first missing byte is. The store then files nothing behind it, rewrites the segments that have such bytes, and fetches none from peers. It still confirms them, so the spool is freed. If the hole is ever filled, it keeps the bytes that follow again.

**Cost.** Those bytes go before they are as old as the retention. `status` counts them as trimmed only while their process writes.

**Test.** `LastingHoleTest`, and `NamesakeRunsTest.whatFollowsAnAbandonedHoleIsTrimmed`.
