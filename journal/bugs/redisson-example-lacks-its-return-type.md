# The Redisson example did not compile with version 4

Found by the tester of the use with outside programs, a model.

**How it showed.** `ReturnType.MULTI` is not in that version.

**Cause.** Redisson renamed it.

**Fix.** The example uses `MAPVALUELIST`, which both versions have.

**Cost.** None.

**Test.** `RealServersTest` runs the example's call with Redisson 3.
