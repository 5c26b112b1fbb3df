# An error in a Python `context` was taken for a signal handler's

Found by the tester of the fixes to the probes, a model. No release has it.

**How it showed.** A context kept its caller's frame in a local and raised. `set` raised too, and the run ended `never-held`.

**Cause.** Any function with its caller's frame in a local counted as a handler.

**Fix.** The frame must be an argument, after a number as for a signal handler, or before an event as for a tracer.

**Tried.** Allowing only a handler's arguments: a tracer's exception no longer reached the caller.

**Cost.** None. A context's helper that is called with a number and then its caller's frame still looks like a handler.

**Test.** `test_a_context_that_looks_at_frames_is_no_handler`.
