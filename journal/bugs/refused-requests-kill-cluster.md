# Refused requests ran the nodes out of heap

Found by the tester of `surfaces`, a model. Some 25 requests to abandon a host with a name of 8 MB each got 400, and then nodes exited with 4.

**Cause.** The name went into the ledger unchecked, the refusal quoted it whole, and the ledger remembers the outcomes of 20,000 requests, in the heap and in every snapshot.
Refusals of globs and durations quote their input too.

**Fix.** `LedgerState.apply` shortens every refusal to 1,000 characters, and so does the restoring of an older snapshot. Which commands are refused has not changed, so old logs replay alike.
`abandon` and `forget` check the host's name before they commit anything.

**Cost.** A longer refusal loses its middle. Remembered refusals can still take 40 MB.

**Tests.** `RefusalsTest`, and `ExpansionLimitTest.anOverlongHostNameIsRefusedBeforeItReachesTheLedger`.
