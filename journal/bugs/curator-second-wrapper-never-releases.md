# A lock that was released through a second wrapper kept its flag

Found by the tester of `clients`, a model. 0.3.0 has it too.

**How it showed.** A program wrapped `rw.writeLock()` at each use. Its flag never fell, so each later holder was a false alarm.

**Cause.** Each wrapper kept its own holds. A lease that was wrapped twice had the same fault.

**Fix.** A hold is kept under the identity of Curator's lock or lease, with its flag and, for a mutex, its thread.

**Cost.** A lock or lease that is never released stays in memory, as its flag stays true.

**Test.** `HandoverTest.aLockThatIsWrappedAtEachUseHandsOver` and `aLeaseThatIsWrappedAtEachUseHandsOver`.
