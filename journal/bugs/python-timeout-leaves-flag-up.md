# A signal handler's exception left a Python flag up

Found by the tester of the spools, a model.

**Showed as** false alarms after a SIGALRM handler raised inside `mark`, `close` or `set(key, False)`.

**Cause.** The `try` that repeats a lowering began only after the key and the note had been prepared, and a mark was two
calls.

**Fix.** The outermost frame of each call sees it through: it repeats a lowering, a gauge's change or a receive, and
ends a hold that it could not return. A mark is one call.

**Not covered.** Python can run a handler on entering a function, before any `try`, and that includes `__enter__` and
`__exit__`. Only native code could close that window.

**Cost.** None on the usual path.

**Tests.** `test_cut_short.py` raises before every instruction of each call.
