# After 126 leftover claims, etcd refused every stamp of a lock

Found by the tester of the use with outside programs, a model.

**How it showed.** A later run with no fault ended `incomplete`.

**Cause.** All removals were in one transaction, and etcd allows 128 operations.

**Fix.** They go 100 at a time, each time with the addition.

**Cost.** None below 100 entries.

**Test.** `RealServersTest.oneStampReplacesTheClaimsOfALongCrashLoop`.
