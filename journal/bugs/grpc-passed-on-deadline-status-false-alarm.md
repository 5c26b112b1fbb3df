# A server's DEADLINE_EXCEEDED was taken for the client's own

Found by the tester of the connectors, a model.

**How it showed.** A handler threw that status, and was reported with a client that had no deadline.

**Cause.** The status code alone decided that the call had ended at the client.

**Fix.** It has ended there only if it was cancelled or its deadline has passed, and no server sent its trailers.

**Cost.** None.

**Test.** `BeneathTheAdapterTest.aServersDeadlineExceededIsNotTheClients`.
