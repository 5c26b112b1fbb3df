# A lazy proxy in Python's context broke the probe

Found by the tester of the probes and adapters, a model.

**How it showed.** A lowering raised the exception of `context`, the flag stayed up, and there was a false alarm.

**Cause.** The search for a signal handler called `isinstance` on the application's arguments, which ran a proxy's failing `__class__`.

**Fix.** It asks for the argument's real type.

**Cost.** None.

**Test.** Python's `test_a_context_that_fails_beside_a_lazy_proxy_loses_no_change`.
