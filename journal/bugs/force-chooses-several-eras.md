# Nodes that were forced together each chose an era

Found by a model that read the code. No loss was seen.

**Cause.** The plan named a log, but each node took its era from its own clock.

**Fix.** Each node proposes an era, and the command gives the latest to all. A node chooses a still later one only if it
has already been in that era, the era has entries, or a later one has begun.

**Cost.** `GET /api/ledger` has a new field, and the force a new parameter.

**Tests.** `LostMajorityTest`'s `theLossIsShownFirstAndAllThatTheThirdDiskHasIsKept`, and
`VoteAdmissionTest.forcedDisksShareThePlannedEraUnlessItHasEntries`.
