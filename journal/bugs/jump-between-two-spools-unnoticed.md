# A clock that was set between a host's two spools went unnoticed

Found by the tester of the clocks, a model.

**How it showed.** Two intervals seconds apart were `never-held` under `WITHIN 5m`. The tester also once saw a false `FOR`, after a clock was set and set back before the run started.

**Cause.** A timekeeper took the new spool root's reading for the old one's. And only a running shipper's memory of one run knew how a clock had been set.

**Fix.** Timekeepers tell spool roots apart. The ledger keeps sightings of each clock's setting, and derives the jumps from them, which covers a new root that has the old one's inode. A shipper also remembers jumps from before a run, and reports those that a spool has lived through.

**Cost.** At most 128 sightings for each host and run, and usually two.

**Test.** `ClockWatchTest.aNewSpoolRootIsComparedWithTheOldOneOfItsName` and `aClockThatWasSetAndSetBackBeforeTheRunStartedHasItsJumps`, and `ClockRulesTest.aClockThatIsSetBetweenTwoShippersHasAJumpAndABreach`.
