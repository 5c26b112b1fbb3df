# A Python call threw while the interpreter was taken apart

Found by the tester of `clients`, a model.

**Showed as** a finalizer that stopped at its call of the probe, if its object lived to the very end, as when `sys` or a logger refers to it. The lowering was lost, with a false alarm.

**Cause.** Python has by then set the globals of the client's modules to None. Those of the standard modules go the same way, so nothing can be recorded.

**Fix.** A call that fails then marks its history as having a gap, with one store that needs no global, and its stamps are unreadable.

**Cost.** One more Python call in each of the probe's. `channel` was left out at first, and has since been given the same guard.

The first fix made a gap of a lowering that changed nothing, as the tester of the newest probes, a model, found. One is now ignored if no flag of its name is true.

**Test.** `test_a_finalizer_that_runs_after_the_modules_are_gone_leaves_a_gap`.
