# A stack overflow inside a Java call corrupted the history

Found by the tester of `probes`, a model.

**Showed as** a false `never-held`, an unreadable history or a hang, in a program that catches `StackOverflowError`.

**Cause.** The writer's numbers moved in steps with no way back, and the unlock in a `finally` could overflow too.

**Fix.** A holder that meets an error makes no further call, and only sets a field. Whoever next wants the lock inherits it, goes back to the last commit, and writes a gap whose end states every flag anew.
A racing call's proposal that an error cut short is used again, where 256 of those had hung the probe.
A class whose initializer overflows stays broken for the whole JVM, as `ThreadLocalRandom` did in a test, so `open` initializes those that rare calls need.

**Cost.** Each such error is a gap. A JVM's first `open` also loads the tables for NFC.

**Test.** `StackOverflowTest`.
