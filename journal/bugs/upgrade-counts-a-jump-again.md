# An upgrade counts a clock's jump again

Found by the tester of the clocks' fixes, a model, on real programs.

**How it showed.** A jump that 0.4.0 had recorded doubled at the upgrade, and spread back to the spool's creation. `never-held` became `incomplete`.

**Cause.** The ledger knows a repeat by the clock's settings, which 0.4.0 did not record.

**Fix.** At a clock's first report of settings, the ledger notes the jumps that it already has for that clock. A change of setting that they add up to is not counted. If the clock was set again during the upgrade, the whole change counts, as before.

**Test.** `ClockRulesTest.aJumpFromBeforeVersion8IsNotCountedAgain`.
