# A signal made the Python probe spin for ever under gevent

Found by the tester of `probes`, a model. It came with the calls that take no lock, and was in no release.

**Showed as** a service that did not stop at SIGTERM or Ctrl-C, after `monkey.patch_all()`.

**Cause.** A call's one step used a `threading.Lock` as a memory fence. gevent replaces that with Python code, so a handler could run half-way through the step.

**Fix.** The fence uses the interpreter's own `_thread.RLock`, which gevent leaves alone.

**Cost.** Two more built-in calls for each fence.

**Test.** `test_no_python_code_runs_inside_the_step_though_locks_are_patched`.
