# A short breach wedged a count with a limit on the wall clock

Found by the tester of clocks and hosts, a model.

**How it showed.** Two processes had 1,000 intervals each while their hosts' clocks were 50 ms apart. `AT LEAST 2 f@* WITHIN 0ms` then did not report a later overlap in 90 s.

**Cause.** In a breach no deadline rules an interval out. Each start was tried with every earlier interval, and each try went through them all, only to give the same gap again.

**Fix.** Once the breach's gap is named, `BreachHorizon` skips the intervals that neither their own clock nor a message shows to have lasted until the start.

**Not taken.** Dropping an interval after its first gap, as a watch with no count does. That loses matches which can be proved.

**Cost.** None outside a breach.

**Test.** `CombinedFormsTest.aCountsWorkInABreachGrowsWithItsIntervalsAndNotTheirSquare`.
