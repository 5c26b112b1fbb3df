# Python's context swallowed a signal handler's exception

Found by the tester of the spools, a model.

**Showed as** about 2% of timeouts that never reached the program, if its probe had a `context`.

**Cause.** Any `Exception` from the context became a note, so that the change would not be lost.

**Fix.** An exception passes if its traceback has a handler's frame: one that was given the frame that it interrupted,
or that runs a registered handler's code.

**Rejected.** Letting every exception pass: a faulty context would then break its program, and only in a run.

**Cost.** None unless the context raises.

**Tests.** `test_a_handlers_exception_passes_through_the_context`.
