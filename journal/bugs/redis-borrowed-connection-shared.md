# The lock wrapper shared a connection that the program had borrowed

Found by the tester of the fixes for locks, a model, on real programs.

**How it showed.** A program kept one connection from a `JedisPool`. After Redis restarted, it read the replies to earlier requests.

**Cause.** One failed borrow was taken to show that the client is thread-safe, so the wrapper used it in the background.

**Fix.** A `JedisPool` shows nothing. A call that waits in one is interrupted, as in any other pool.

**Test.** `RedisClientsTest.aFailedBorrowDoesNotShowThatEachCallBorrows`.
