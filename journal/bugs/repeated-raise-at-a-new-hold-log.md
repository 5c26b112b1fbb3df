# A repeated raise hid a match if its key was just getting a log

Found by `SharedHoldsTest.holdersWithTwoThreads`. No release had it.

**How it showed.** A key that several processes share missed a detection, after a holder's second thread repeated the raise.

**Cause.** The fix for second holds under `FOR` moved the check for a repeat to before the key's `HoldLog` is made. The first hold was then only in a track, which the check did not read, so the new log had it twice.

**Fix.** `KeyIndex.isRepeat` also reads the track when the key may be about to get a log.

**Cost.** One lookup of a track for each rise of a shared key that has no log.

**Test.** The one that found it, unchanged.
