# Beside a full node, histories kept two copies

Found by the tester of the stores, a model, on five real nodes.

**How it showed.** With one node full, half of ten short runs still had two copies after 110 s.

**Cause.** A stream's first pages were confirmed and dropped before a stand-in was chosen. The full node answered every challenge, so its groups never moved.

**Fix.** A node that could not write for a minute declares itself absent, and returns once it can.

**Not chosen.** Keeping pages until three stores hold them does nothing for a shipper that exits once its run is confirmed.

**A bug of the fix.** The tester of these changes, a model, saw a full node return at each trim, whose write succeeds on a full disk. A store that could not write now counts as full until it has room (`ReadErrorTest.aStoreThatCouldNotWriteCountsAsFullUntilItHasRoom`). After a restart it takes another minute to be absent.

**Cost.** A disk that is full for a minute now moves copies. A node that has room only without its groups will take them back, fill up and go again.

**Test.** `AbsenceMarkerTest`.
