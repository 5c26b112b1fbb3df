# A count kept a gap after every history was whole

Found by the simulation, in 2 of 2,000 seeds with watches on holds.

**How it showed.** A run finished while a holder still ran. A count was detected without that holder, which then ended. Nothing was missing, but the watch had the gap "some candidates could not be checked".

**Cause.** After the finish, a sweep passes over a choice that needs to see an open interval again. Any later match then left the gap for good, though a detection promises only that no match precedes it.

**Fix.** The sweep goes through those starts once more, with its match as the one to beat. Only a choice that would precede it leaves the gap. History in the match's past is waited for, or named by the detection if it is lost.

**Left.** A comparison of gauges between processes still leaves the gap for any choice that it passed over.

**Test.** `EndsAfterTheFinishTest`.
