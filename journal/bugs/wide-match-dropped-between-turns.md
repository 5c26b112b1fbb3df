# Wide matches were dropped, or given ends that were too early

Found by a tester, a model, in 0.5.0.

**How it showed.** `wanted[$k]@driver AND ALL NOT owns[$k]@worker-* FOR 3s`, over 600 workers and with no fault, lost from 1 in 51 to over half of its matches.
The watch got the gap `Cutwatch caught a bug of its own`. With no clause, wide matches were committed with ends that were many seconds too early.

**Cause.** A head was a cursor with a fixed reach, which asked its history about all else whenever it was used. It had its process's last sighting as its end only while
the history ended just where the cursor did. A wide proof takes several turns, and read the ends last. One receive in between sent an end back to the last change of a flag.
`ProofCheck` then refused the match, after its instance had been marked as detected.

**Fix.** Three rules, for every matcher:

| what spans turns | rule |
| --- | --- |
| a proof | It is begun in the turn that judged its heads. It takes down all but the clocks at once (`CutMember`, `Finding`), and keeps no head. Clocks are about the past, which does not change. |
| a sweep | It chooses among the intervals and sightings that it had at its start. It judges each choice on the histories as they are, and judges its match again if they have grown before the proof begins. |
| a try that ends undecided | It does not count as a try against the history that came meanwhile. |

The last rule closes a hole that was only read, not seen: a sweep that was held up for want of room, while the run's last bytes came, could count as the final try.
A comparison of gauges needed no change, since its sweep begins afresh in each turn.

A match that fails `ProofCheck` now stays pending, and is worked out again with more history. The gap stays, since it tells of a bug.

**Rejected.** A head that remembers its sighting mends this one field. Whether its process had exited, its death and the end of an outage would still have changed between turns.
A head that freezes `isSearchedWhole` is unsound, since the rules about lives and namesakes read the histories themselves: a process that lowered its flag and then exited would seem to have died with it.

**Why `verify` accepted the early ends.** The end of an open interval claims that the process was seen alive then, and an earlier time is true too. Sightings are in no history,
so the records cannot show that the checker knew a later one. `verify` is unchanged, and what 0.5.0 committed still verifies.

**Why no test found it.** Only `CrossingsTest` had short turns, and none had a cut of over six processes beside them. Now each limit on a batch, a width or a number of tries in the matchers
passes through `Thresholds.cap`, and two thirds of the checkers of all property tests draw small ones. No conclusion there may have a gap of a bug.
That showed two more things. An instance that waited for a held change set an alarm that was due already, and swept again in every step. Alarms now ring only after news.
And a doubt's gap named an interval by its event, not its number, if the turn ended in the counting. That counting now has an allowance of its own.
The new draws also met an older fault, in `DeathsTest`: an instance that was pending when a base came, in whose cut another checker had matched it, went on to give a needless gap.
A retry now asks about that, as a proposal did.

**Tests.** `GrowingHistoriesTest` failed at its second seed, with the gap above, and its shrunk form with an end that fell back. All six forms of `FlawedProofsTest` failed.
On three real nodes, the tester's load then gave 38 of 38 matches in each of three plays, one with 900 workers. `ALL` with `FOR`, with `WITHIN 0ms` and with no clause, and `AT LEAST 590 ... FOR`, each gave 16 of 16.
