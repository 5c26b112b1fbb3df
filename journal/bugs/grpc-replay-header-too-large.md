# The replay header took a stream's metadata past 8 KiB

Found by the tester of the clients, a model.

**How it showed.** A call with 7,000 bytes of metadata failed only in a run.

**Cause.** The header took up to 1 KB, whatever else was there.

**Fix.** It takes only what is left below 7 KiB. The rest is for what the transport adds.

**Cost.** Steps that do not fit are doubts across hosts. The stamp and the tag, about 150 bytes, are still always added.

**Test.** `BeneathTheAdapterTest.theStampsOfAReplayLeaveRoomForTheProgramsHeaders`.
