# A test that ended interrupted failed

Found by the tester of `adapters`, a model.

**How it showed.** It failed with `DebuggerException: interrupted`, and no verdict.

**Cause.** `TestRun` waited and opened files on the test's thread.

**Fix.** Each of its steps puts the interrupt aside, and restores it.

**Test.** `CutwatchExtensionTest.aTestMayLeaveItsThreadInterrupted`.
