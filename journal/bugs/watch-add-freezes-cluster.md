# Adding many watches with globs froze the ledger

Found by the tester of `surfaces`, a model. Adding 10,000 `AT LEAST` watches to a run of 50,000 processes stopped every run's detections for 18 to 44 s.

**Cause.** Applying the entry scanned the roster for each glob, under the ledger's lock. A misspelt name cost an edit distance to every process.

**Fix.** `GlobIndex` tries a glob only on the names that share its rarest run of characters. The answers are the same, so old logs replay alike.
Globs that the index cannot narrow, such as `*1*2*3*`, are counted before the commit, and a request that needs over 20 million comparisons is refused.
The hint at the nearest name is left out where it would compare over 10 million pairs of characters.

**Cost.** Such globs must be added in batches, and a very large roster gives no hint. The index takes up to 12 bytes for each character of the roster while one command is applied.

**Tests.** `GlobIndexTest`, and `ExpansionLimitTest.globsThatNoIndexNarrowsAreRefusedBeforeTheyReachTheLedger`.
