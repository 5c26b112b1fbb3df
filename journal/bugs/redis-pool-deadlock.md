# The lock wrapper deadlocked a service whose pool was in a field

Found by the tester of the probes and adapters, a model.

**How it showed.** Waiters had every connection, and the holder waited for ever to borrow one for its stamp.

**Cause.** Pools were recognized by what a lambda had captured. Any other client was called on the program's thread, with no limit.

**Fix.** Every call runs on the wrapper's threads, and a late one is judged by what it is doing. One that is in a known pool's code is left behind. One that reads any other socket is awaited, since the connection may be the program's. Any other wait is interrupted, so freedom from deadlock depends on no name.

**Cost.** A stalled read on a connection from a `JedisPool` looks like one on the program's own, and takes the client's timeout. Each call of a single connection now passes between threads.

**Test.** `RedisClientsTest`.
