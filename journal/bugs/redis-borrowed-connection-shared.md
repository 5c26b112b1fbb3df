# The lock wrapper shared a connection that the program had borrowed

Found by the tester of the fixes for locks, a model, on real programs.

**How it showed.** A program kept one connection from a `JedisPool`. After Redis restarted, it read the replies to earlier requests.

**Cause.** One failed borrow was taken to show that the client is thread-safe, so the wrapper used it in the background.

**Fix.** A `JedisPool` shows nothing. A call that waits in one is interrupted, as in any other pool.

**Replaced since.** The wrapper no longer guesses from a call's stack which client it has. Only `RedisStamps.threadSafe` lends one. So a stall under `new RedisStamps(eval)` waits for the timeout of a pooled client too, and [a doubt at the sender](signal-that-only-its-sender-knows-of.md) keeps that from being a false alarm.

**Test.** `StampedLocksTest.aRedisClientThatWasNotLentIsNotRetriedInTheBackgroundAndStillPaysWhatItOwes`.
