# One stall of Redis breaks a Jedis that the program shares with the wrapper

Found by the tester of users' tasks, a model, on real programs.

**How it shows.** A program gives its one `Jedis` to `new RedisStamps(jedis::eval)`. Redis stalls past the socket's timeout while only the wrapper is calling it. Every later call of the program fails.

**Cause.** Jedis marks its connection as broken after a timeout, and the wrapper swallows the exception on which the program would reconnect.

**Still open.** The wrapper has only a lambda, so it can neither lift the timeout nor reconnect. To pass the exception on would fail a release that succeeds with no run. The examples now give the wrapper a pooled client, which is no fix.

**Test.** `RedisClientsTest.aStallBreaksNoConnectionOfThePrograms` is expected to fail.
