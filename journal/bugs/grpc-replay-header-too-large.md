# The replay header took a stream's metadata past 8 KiB

Found by the tester of the clients, a model.

**How it showed.** A call with 7,000 bytes of metadata failed only in a run.

**Cause.** The header took up to 1 KB, whatever else was there.

**Fix.** It takes only what is left below 7 KiB. The rest is for what the transport adds.

**Cost.** Steps that do not fit are doubts across hosts.

**The stamp and the tag,** about 150 bytes, could do the same. They are now left off a call that they may take past 8 KiB, which is [a doubt at the sender](signal-that-only-its-sender-knows-of.md). That costs a count of each call's headers. A client is not told of any other limit, nor a server of its client's, so those stay open.

**Tests.** `BeneathTheAdapterTest.theStampsOfAReplayLeaveRoomForTheProgramsHeaders`, `soDoesTheStampOfACall` and `aCallWithNoRoomForItsStampIsADoubtOfItsClient`. `aCallIsTakenNearALimitOfTheServersOwn` is expected to fail.
