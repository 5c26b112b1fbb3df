# The changes of a Python signal handler that exited were lost

Found by the tester of `probes`, a model.

**Showed as** a false `never-held`, when SIGTERM came inside `stamp()` and its handler set flags and exited.

**Cause.** A handler's calls were queued behind the call that it had interrupted, and an exit or an exec never returned to that. Calls during the interpreter's shutdown were dropped too, if a daemon thread had the lock.

**Fix.** [Calls commit in one step](python-signal-handler-hangs-threads.md), so nothing is queued: a handler's change is in the spool when its call returns.

**Tests.** `test_a_handlers_change_is_in_the_spool_and_in_its_stamp_before_it_returns` and `test_the_interpreter_exits_though_a_daemon_thread_is_inside_a_call`.
