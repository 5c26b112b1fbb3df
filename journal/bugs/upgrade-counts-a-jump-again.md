# An upgrade counts a clock's jump again

Found by the tester of the clocks' fixes, a model, on real programs. It is open.

**How it showed.** A jump that 0.4.0 had recorded doubled at the upgrade, and spread back to the spool's creation. `never-held` became `incomplete`.

**Cause.** The ledger knows a repeat by the clock's settings, which 0.4.0 did not record.

**Test.** `ClockRulesTest.aJumpFromBeforeVersion8IsNotCountedAgain` is expected to fail.
