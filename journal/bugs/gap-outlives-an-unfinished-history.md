# A count kept a gap after every history was whole

Found by the simulation, in 2 of 2,000 seeds with watches on holds.

**How it showed.** A run finished while a holder still ran. A count was detected without that holder, which then ended. Nothing was missing, but the watch had the gap "some candidates could not be checked".

**Cause.** After the finish, a sweep passes over a choice that needs to see an open interval again. Any later match then left the gap for good, though a detection promises only that no match precedes it.

**Fix.** The sweep goes through those starts once more, with its match as the one to beat. Only a choice that would precede it leaves the gap. History in the match's past is waited for, or named by the detection if it is lost.

**Gauges.** A comparison between processes had the same gap, and needs no such review. All its choices have the same processes. One that precedes the match would share its open interval, and ask no more of it. So that gap is gone. A sweep that was interrupted goes back once, since history may have come meanwhile.
Its detection also failed to name a lost tail that could hide the first match. It now shares that rule with counts, in `MatchPast`.

**Test.** `EndsAfterTheFinishTest` and `SeenAfterTheFinishTest`.
