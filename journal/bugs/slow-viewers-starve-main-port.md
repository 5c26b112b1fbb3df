# Viewers that stopped reading starved the main port

Found by a model that tested the viewers' port. Large requests on the main port got 503.

**Cause.** Both ports drew on one pool of memory for requests, and an answer holds its grant until it has been read.

**Fix.** Viewers draw on a part of that pool, three eighths of it.

**Cost.** Viewers get 503 sooner.

**Tests.** `SlowViewersTest`, and `RequestMemoryTest.viewersHaveOnlyAPartOfThePoolAndGiveItAllBack`.
