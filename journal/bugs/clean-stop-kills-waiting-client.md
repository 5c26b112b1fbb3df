# A node's clean stop ended a waiting client

Found by the tester of the cases' twins, a model.

**Showed as** status 4 from `report --follow` in a rolling restart, with two nodes healthy.

**Cause.** A request that is in hand as the server stops gets Jetty's own page, with status 500. The client took every 500 for the debugger's failure.

**Fix.** A 5xx that is not Cutwatch's JSON means that the node is unavailable, so the client turns to another.

**Test.** `ClusterClientTest.triesAgainAfterTheErrorPageOfAServerThatIsStopping`.
