# Two seeds of the simulation kept its story of zones past ten minutes

Found by a run of all tests. The bug was in the simulation, and not in the product.

**How it showed.** `SimulationTest.nothingConfirmedIsLostWithAZoneOrOnItsWayFromAStandIn` timed out with 2,000 seeds. All
but seeds 713 and 1911 had passed after four minutes.

**Cause.** Once a member had been removed, `Custody` read every byte of every history back from each disk whenever a spool
released more. It found each missing byte by bisection, with an exception for each step. The work grew with the square of a
history's length.

**Fix.** It reads back only the bytes that were just released, which are all that it ever judged there. Whole histories are
still read at each removal, at six random moments and at the end. The seeds and the limit are the same. Each of the two
seeds now takes about 30 s.

**Test.** That test, with `-Dsimulation.first=713 -Dsimulation.seeds=1`.

**Cost.** None in the product.
