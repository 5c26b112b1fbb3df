# A `RecursionError` left a Python hold open

Found by the tester of the spools, a model.

**Showed as** a false alarm after a recursive function with `with flag.hold():` met too deep an input.

**Cause.** Ending a hold took more stack than beginning it, and the second try failed as the first had.

**Fix.** Ending now takes less. If a second try fails too, the probe notes that it owes the call, with no further call,
and marks its history for a gap. It makes the call before its next change or stamp.

**Cost.** Such a lowering has the wall time at which it was made up.

**Tests.** `test_holds_end_though_the_stack_runs_out` and the test after it.
