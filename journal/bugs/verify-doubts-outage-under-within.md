# verify could not prove an outage under both FOR and WITHIN

Found by `CrossingsTest`.

**How it showed.** A right detection of `NOT up@a AND NOT up@b FOR 0us WITHIN 0us` was `unproven` after both processes were killed.

**Cause.** The check that a gauge's unseen death is within the limit was applied to outages too, and took the other outage to end with its life.

**Fix.** Under `FOR` that check is left out. `FOR` already counts from when the process was found dead.

**Cost.** None.

**Test.** `VerifierTest.withinAsksNothingMoreOfAnOutageThanForDoes`.
