# Nothing limited the sum of stored runs

Found by a model that read the code.

**Cause.** The ledger's catalog holds every run's roster, histories and armings in the heap until the run is deleted, and a snapshot encodes it all at once.

**Fix.** `CatalogLimit` refuses a `start` once the other runs take a fifth of the heap, a late roster at a quarter, and a re-arming when ended armings take an eighth.

**Cost.** With 1 GiB, runs must be deleted after about 700 of 600 processes, or 18 with rosters of 100,000. The gaps of verdicts are not counted.

**Test.** `CatalogLimitTest`.
