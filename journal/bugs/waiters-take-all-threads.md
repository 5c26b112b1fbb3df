# Waiters for verdicts took all of a port's threads

Found by a model that read the code. With 300 requests waiting on `/api/settled`, the node answered nothing else, not even its peers, until one of them gave up.

**Cause.** Each waiter held one of the HTTP server's 250 threads for up to 20 s.

**Fix.** A waiter gets a thread of its own.

**Cost.** A node takes 1,024 waiters, and answers more with 503.

**Test.** `HttpApiTest.waitersForVerdictsLeaveThreadsToOtherRequests`.
