# A handler's exception in a retried call was a gap

Found by the tester of the connectors, a model.

**How it showed.** A correct program on one host ended `incomplete`.

**Cause.** All attempts shared one place on the board, so only a first could use it.

**Fix.** Each attempt has its own. A retry also passes on the stamp of an exception that ended the attempt before it.

**Cost.** A retry has one more header.

**Test.** `BeneathTheAdapterTest.anExceptionInARetryIsOrdered`.
