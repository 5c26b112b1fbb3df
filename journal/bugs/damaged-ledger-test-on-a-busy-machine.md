# `DamagedLedgerTest` failed on a busy machine

**How it showed.** It failed once at a load of 148, and passed on idle cores. That log is gone. Beside up to ten busy loops on its one core it passed 23 rounds, and also when a follower had the damage in place of the leader.
With its JVM stopped for 89 to 96% of the time, it failed eight times in four rounds.

**Cause.** Six of those were in its set-up. `outgrowTheLog` commits up to 64 MiB, a quarter of a MiB at a time, and had one limit of 60 s for all of it. The ledger was still committing when that ran out.

**Fix.** Each commit has the limit, and so has the purge once 64 MiB have made it due. No assertion changed. It then passed four rounds of four, stopped for 89 and 94% of the time.

**What is left.** The other two were at 96%, where voters found no leader within 60 s. An election has a real timeout, so no test of real voters can pass at every load.
