# Two intact voters waited for a log that was gone

Found by the tester of the stores, a model.

**How it showed.** After a loss of power, the voter with the longest log lost its disk just as a second one was
admitted. The other two never elected a leader.

**Cause.** A voter that is admitted behind a better log supports no worse candidate, and never looked again at whether
that log was still there.

**Fix.** If it has no leader and has not reached that log after 15 s, it goes through admission again.

**Cost.** The ledger stops for those 15 s.

**Tests.** `UncommittedTailTest.theOthersGoOnIfItsDiskIsLostJustAsTheyWouldElectIt`.
