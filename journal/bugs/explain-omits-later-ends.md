# `explain` did not seek the later ends of some intervals

Found by the tester of the operator's tools, a model.

**How it showed.** An interval stayed "open when detected" if its process was a namesake, or had a term beside a count.

**Cause.** A detection does not say which terms such a process met, so no end was sought.

**Fix.** The terms that it surely met end the interval. The search still gives up at a change that only a count's term
would notice, and for namesakes with different terms. An overlap on the wall clock that the detection knew of is kept,
which has no test.

A dead process's outage was left as it was detected. It now ends where a later check would end it: at the restart, or on
the wall clock at a namesake's raise. One that began at the death is the next life's first interval, and goes on until
the raise. A first form ended that at the restart too, which a tester showed to be wrong.

**Cost.** An explanation of an outage also reads the process's namesakes, within the same 100,000 events. Past those, or
if one of them is lost, it gives only the time that the detection knew.

**Tests.** `LaterEndsTest`, `OutagesTest.anExplanationEndsAnOutageThatBeganAtADeathAtTheNextRaise` and
`orWhenAnotherProcessOfItsNameLeads`.
