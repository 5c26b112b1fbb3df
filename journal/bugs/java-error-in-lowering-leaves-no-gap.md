# An error early in a Java call left its flag up, with no gap

Found by the tester of the spools, a model.

**Showed as** a false alarm after a lowering in `finally` threw `OutOfMemoryError`.

**Cause.** Notes and keys were prepared before the `try` that marks a call as abandoned. And a gap's end states the
flags again from tables that the call had never changed.

**Fix.** Every change and receive has an outer `catch`, which makes only stores: what was to end, and that a mend is
due. The next call or stamp, or else the housekeeper, finishes those and writes the gap. Until then the spool is marked
as unrecorded. A receive leaves a doubt.

**Not covered.** A stack overflow on entering the call's first methods. No code of the probe has run by then.

**Cost.** One more volatile read in each change and stamp. A key cannot be kept without allocating, so a failed keyed
lowering forgets all keys of its flag, and keyed `NOT` terms match nothing until the process restarts.

**Tests.** `CutShortTest`.
