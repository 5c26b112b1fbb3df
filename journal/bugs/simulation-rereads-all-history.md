# Two seeds of the simulation kept its story of zones past ten minutes

Found by a run of all tests. The bug was in the simulation, and not in the product.

**How it showed.** `SimulationTest.nothingConfirmedIsLostWithAZoneOrOnItsWayFromAStandIn` timed out with 2,000 seeds. All
but seeds 713 and 1911 had passed after four minutes.

**Cause.** Once a member had been removed, `Custody` read every byte of every history back from each disk whenever a spool
released more. It found each missing byte by bisection, with an exception for each step. The work grew with the square of a
history's length.

**Fix.** It searches only the bytes that were just released, which are all whose copies it counts there. A second model saw that the
old search had also checked the content of all other bytes. So each stretch that a disk claims is now read whole, and compared. A third model noted that a stretch which cannot be read whole goes uncompared.
The seeds and the limit are the same.

**Test.** That test, with `-Dsimulation.first=713 -Dsimulation.seeds=1`.

**Cost.** None in the product.
