# A failed `stat` in the spool was taken for a deletion

Found by the tester of `twins`, a model.

**How it showed.** For 3 s the shipper's `stat` of a run's claim failed with EIO. The run ended `incomplete`, with a gap that said that spools had been deleted. Nothing was lost.

**Cause.** `Files.exists` is false on any error.

**Fix.** The shipper's looks at claims, marks and the runs that it remembers throw on an error, so it tries again.

**Cost.** None.

**Test.** `ClaimsTest`.
