# A stack overflow left a hold that nobody could close

Found by the tester of the spools, a model.

**Showed as** a false alarm, with an interval that began after a gap and never ended.

**Cause.** The hold was linked before its record was written. If the call then threw, the caller had no handle, and the
gap's end stated the hold again.

**Fix.** The handle is made first, and a call that fails marks it as unwanted. The mend drops such holds before it
states the rest. A mark is one guarded call.

**Cost.** None.

**Tests.** `StackOverflowTest`, which now also holds and marks at every depth.
