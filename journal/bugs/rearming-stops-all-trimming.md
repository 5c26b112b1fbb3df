# Re-arming more often than the retention stopped all trimming

Found by the tester of `core`, a model.

**How it showed.** With a retention of 6 s and a re-arming every 5 s, nothing was trimmed in a minute, and `status` named no cause.

**Cause.** The first base after a late watch replaces all but the oldest, and was dated now. No base ever grew as old as the retention.

**Fix.** That base now has the cut and the date of the newest one, and no other follows until it has been trimmed to. The ledger's rules are unchanged.

**Cost.** Bases come half as often meanwhile, so up to two and a half retentions of history are kept.

**Test.** `TrimmingTest.rearmingMoreOftenThanTheRetentionStopsNoTrimming`.
