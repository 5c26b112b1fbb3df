# A near miss across a death was wrong or missing

**Symptom.** Under `ALL NOT primary@db-* AND testing@driver FOR 5s`, the primary is killed, restarts 3.3 s later, and raises its flag 0.5 s after that.
`explain` said that the two "held together for at most 500 ms", or found no near miss. The outage had lasted 3.8 s.
And under `AT LEAST 2 lock[$k]@* WHILE ALIVE`, a takeover from a killed holder was no near miss in a live run, though it was in a trace.

**Cause.** The explanation took an outage to begin at its starting event, which was the restart. It also looked only for an interval that ended too soon after
*another's* start, so one that was too short by itself was found only by luck. The takeover was read before the death was known, so the matcher saw an overlap, and noted no miss.

**Fix.** A kept interval has the last fall of its flags, and an outage is shown from there. Under `FOR`, the later of the two starts counts. The elimination, which
is where a death rules a match out, notes that pair itself. `NearMisses` has these rules.

**Tests.** `WallNearMissTest`. `ExplanationTest` now holds a near miss to the later of its two starts.
