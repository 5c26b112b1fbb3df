# A Python call throws while the interpreter is taken apart

Found by the tester of `clients`, a model. **Open:** no fix has been tried.

**Shows as** a finalizer that stops at its call of the probe, if its object lives to the very end, as when `sys` or a logger refers to it. The lowering is lost, which can be a false alarm.

**Cause.** Python has by then set the globals of the client's modules to None. Those of the standard modules that it calls go the same way.

**Test,** expected to fail: `test_a_finalizer_may_call_a_probe_while_the_interpreter_is_taken_apart`.
