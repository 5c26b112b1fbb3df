# A channel that failed over by itself gave a false alarm

Found by the tester of the connectors, a model.

**How it showed.** A primary stepped down and stopped listening. It was reported with the standby that got the next call.

**Cause.** A connection that closes while idle, or is refused, ends no stream, so the adapter heard nothing.

**Fix.** `Route` records a doubt for each new connection, and a call that was stamped before that passes one on. So does a retry after a refusal. Only a first connection to `localhost` or a numeric address is exempt, unless its call is wait-for-ready.

**Cost.** One doubt for each connection, also under `round_robin`. A race with an interval that had ended by then is a gap.

**Test.** `BeneathTheAdapterTest.aChannelsOwnFailoverIsADoubt`.
