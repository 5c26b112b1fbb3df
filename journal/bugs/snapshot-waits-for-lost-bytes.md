# A snapshot waited for bytes that had been given up

**Symptom.** After a node was removed with its loss accepted, a run had no verdict within 30 s, in 15 of 59 tries. Both checkers said "waiting for the store".

**Cause.** A node had lost its store but kept its checker's snapshot, and a new watch made that checker read the lost bytes again. It leaves such a snapshot only after a minute of tries.
The other racer used to hide that, by reading the run from its start. Since it also borrows from a node that is waiting for history, it got the same snapshot.
The logs of all 15 failures show that transfer after the restarts. Stand-ins and paced repair were suspected first, and had no part in it.

**Fix.** If the ledger has a loss that covers a failed read, the checker starts at its oldest base at once. Borrowing less would bring back long rereads after a zone fails, and would not help when both racers have such a snapshot.

**Tests.** `ResumptionTest.aSnapshotThatNeedsMissingBytesIsLeftOnceTheyAreLost`, and `LeaveOfADeadNodeTest.aLossThatIsAcceptedIsNamedAndBecomesAGap`, whose steps then passed in all of 84 tries, 22 of them with that transfer.
