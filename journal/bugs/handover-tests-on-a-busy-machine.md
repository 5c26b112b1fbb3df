# Tests of handovers failed on a busy machine

Found by runs of the tests on a busy machine.

**How it showed.** Tests of Kafka, Curator and the locks sometimes ended `incomplete`.

**Cause.** A stamp missed its half second, which is rightly a doubt.

**Fix.** The builds of these modules set `Handovers.TEST_PATIENCE` to a minute, also for the JVMs that they start. Steps that must outlast a silent server run under `Patience.real`.

**Cost.** None to users.

**Test.** `SilentServerTest`, `RedisClientsTest` and the tests of a broker that is away keep the real limit.
