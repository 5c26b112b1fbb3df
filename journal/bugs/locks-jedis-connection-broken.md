# The wrapper broke the program's own Jedis

Found by the tester of the use with outside programs, a model.

**How it showed.** After one stall of Redis, a program with one thread and one `Jedis` failed in its own calls.

**Cause.** A call that took over 0.5 s was left running, and was repeated in the background, so two threads used one socket.

**Fix.** `new RedisStamps(eval)` is called only by the thread that acquires or releases. `RedisStamps.threadSafe(eval)` lends a client to the wrapper's threads, as before.

**Not taken.** Finding out whether a client is thread-safe. The wrapper is given only a lambda.

**Cost.** Without `threadSafe`, a stalled Redis holds the program up for its client's timeout. A stamp that is owed waits for the process's next release, which leaves more time for the false alarm of a successor on another host.

**Test.** `StampedLocksTest.aRedisClientThatWasNotLentIsNotRetriedInTheBackgroundAndStillPaysWhatItOwes`.
