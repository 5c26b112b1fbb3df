# The replay header took a stream's metadata past 8 KiB

Found by the tester of the clients, a model.

**How it showed.** A call with 7,000 bytes of metadata failed only in a run.

**Cause.** The header took up to 1 KB, whatever else was there.

**Fix.** It takes only what is left below 7 KiB. The rest is for what the transport adds.

**Cost.** Steps that do not fit are doubts across hosts.

**Still open.** The stamp and the tag, about 150 bytes, are always added, and can do the same.

**Tried and undone.** They were left off a call that they might take past 8 KiB, with [a doubt at the sender](signal-that-only-its-sender-knows-of.md). The tester showed a false alarm behind a gateway, since that doubt covers only the sender's own intervals. A client is not told of its server's limit, so the stamp was also dropped where it would have fitted. Even a mark of a lost stamp takes about 50 bytes, and would be a needless gap under a higher limit.

**Tests.** `BeneathTheAdapterTest.theStampsOfAReplayLeaveRoomForTheProgramsHeaders` and `aCallWithLargeHeadersKeepsItsStamp`. `soDoesTheStampOfACall` is expected to fail.
