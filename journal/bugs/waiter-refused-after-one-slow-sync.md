# A waiter for verdicts was refused after two seconds, though it had twenty

Found by CI on an overloaded machine, where `HttpApiTest.waitersForVerdictsLeaveThreadsToOtherRequests` failed once.

**How it showed.** On a cluster of one, a request to `/api/settled` with `wait_ms=20000` got 503, "not in touch with a majority of the nodes".

**Cause.** Each waiter first catches up with the ledger, and gave that the 2 s of any query. Waiters share barriers, so 300 of them do not swamp the ledger,
but one may wait for the barrier under way and then for its own: two synced entries. The log does not show why those took 2 s.

**Fix.** The catching up may take the waiter's own time, and counts toward it.

**Cost.** A node that is cut off refuses a request with a `wait_ms` over 2,000 only at its end. `ClusterClient` asks for a second at a time, so it fails over as before.

**Test.** `SlowLedgerTest`.
