# "cannot open the store" named no cause

Reported by a tester, a model, for an upgrade of 0.1.0's store on a full disk.

**Cause.** The command line prints an exception's message, and this one had the cause only attached.

**Fix.** The message includes it.

**Test.** `StoreServerTest.aStoreThatCannotOpenSaysWhy`, where a file is in the directory's way.
