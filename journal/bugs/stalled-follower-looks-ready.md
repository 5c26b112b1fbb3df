# A follower whose disk had stalled looked healthy

It was a known issue.

**How it showed.** The node was ready and had no problem in `status`. Its streams sent heartbeats, and no detections.

**Cause.** A node counted as in touch while it knew a leader, and a leader's heartbeats need no disk. Also, an offer of a
checker's snapshot read the disk on the one thread that serves all of the JVM's timeouts.

**Fix.** A voter or observer that hears of commits, and applies none for 5 s, is out of touch. The offer has a thread of
its own.

**Cost.** A node is not ready either while a transfer of the ledger's snapshot lasts longer than that.

**Tests.** `StalledFollowerTest`, `LagTest` and `LenderTest`.
