# An idle holder never paid the stamp that it owed

Found by the tester of the probes and adapters, a model.

**How it showed.** A successor on another host was reported, 8 s after the store had recovered.

**Cause.** That of [the stall](locks-redis-stall-blocks-program.md): a pool got no background writes.

**Fix.** The same.

**Cost.** It stays open for a client that is neither recognized nor given to `threadSafe`.

**Test.** That of the stall. `StampedLocksTest.aStampThatAnUnknownClientOwesIsNoFalseAlarmWhileItsProgramIdles` is expected to fail.
