# `run` waited for ever on a spool that it could not read

Suspected by a model from the code, and then shown in a test.

**How it showed.** With a damaged file in the run's spool, the wait for the verdicts did not end.

**Cause.** A shipper does not list its histories while it cannot open one, and waits for an operator. An embedded node has none.

**Fix.** Once the shipper has reported trouble for 15 s in which the finished run lacked its list, the embedded node fails with that trouble, as it does when its store cannot write. `run` exits with 4.

**Cost.** None.

**Test.** `EmbeddedNodeTest.soDoesASpoolThatCannotBeRead`.
