# An `AT LEAST` cut was not the earliest, and did not say so

Found by the tester of `history`, a model.

**How it showed.** A host was lost with the records of the second holder. The detection named the first and the third, with no `after_gaps`.
Separately, a run's first detection was once preceded by a match on a process whose history had not appeared.

**Cause.** A detection named only the gaps of the processes in its cut, and the sweep waited only for processes that it knew.

**Fix.** A detection also names what is missing of each process that could have taken part, if the loss began before the last start, by the wall clock or by causality.
The sweep waits for a history that has not appeared if a start follows a stamp from it. A direct stamp hides whom its sender had heard from, so the sweep also waits
for any late sender while the roster is unknown or not all there.

**Cost.** Those waits. Of two concurrent matches, one on a process that nobody has heard from and that has not appeared may still lose to the other:
waiting for it would hold up every detection until the whole roster has started.
Until that history arrives, a checker has the same records as in a run where the process never starts. There it must report, so it cannot wait here.
No other rule of choice helps. If `a`, `b` and `c` all hold the flag, one checker may first have only `a` and `b`, and another only `a` and `c`. Each must report what it has.

**Test.** `TruthfulReportsTest.aCountedCutNamesTheLossOfAProcessThatMayHaveComeFirst` and `aCountedCutWaitsForAHistoryInItsPastToAppear`.
That is a limit. `a` and `c` raise the flag, and have been seen since. In one execution that is all. In the other, `b` raised it between them, on a host whose shipper is away.
Until that shipper comes, the records are the same, but the first match is `a` with `c` in one and `a` with `b` in the other. Waiting would withhold the first for ever: a count needs no roster, and a process on a roster may never start.
Either cut is a true match that no other precedes, which `DifferingClocksTest.aCountedCutIsOfTheProcessesThatHadAppeared` asserts.

## After the finish

Two of 2,000 simulations with holds reported a match that another preceded. Plain `AT LEAST` had the same fault.

**Cause.** Once every host had given its list and all of that was read, the sweep took the run for whole, and waited for nothing. But a process may outlive the finish. The earlier match was in a part of its history that was still on its way.

**Fix.** The sweep then still waits for the rest of a listed history, if a start follows a stamp from it. A loss ends the wait. It does not wait for a history that no host has listed, which may never come.

**Concurrent matches.** It still waited for no sighting, so of two concurrent matches after the finish, the first to arrive stood. Comparisons of gauges did the same. The checker now knows when the run finished, and a later match waits as in a running run.
I first meant to wait for each process that was listed with a sighting. But one that its shipper cannot see has a sighting too, from its last write, and would have withheld matches from before the finish for good.

**Test.** `OutlivedFinishTest` and `SeenAfterTheFinishTest`.
