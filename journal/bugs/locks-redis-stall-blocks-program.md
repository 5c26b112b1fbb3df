# A stalled Redis held up a program with a pool

Found by the tester of the probes and adapters, a model.

**How it showed.** One turn took 4 s, where 1 s is promised.

**Cause.** The [fix for a single Jedis](locks-jedis-connection-broken.md) took every client of `new RedisStamps(eval)` for one connection.

**Fix.** `PooledClients` looks at what the lambda captured. Known pools are called on the wrapper's threads again.

**Not taken.** Undoing that fix. A broken connection of the program's is worse than a wait.

**Cost.** It relies on how the JVM keeps a lambda's captures. A client that is not recognized still waits for its own timeout, unless it is given to `threadSafe`.

**Test.** `RedisClientsTest.aReadOnAPooledConnectionIsLeftBehind`. The fix has since been [replaced](redis-pool-deadlock.md).
