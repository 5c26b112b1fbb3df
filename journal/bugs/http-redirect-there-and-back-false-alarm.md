# A redirect to the same address gave a false alarm

Found by the tester of the connectors, a model.

**How it showed.** A client went from a shop to a bank and back, and the two were detected as owners together. The tester of the clients, also a model, showed the same behind a load balancer.

**Cause.** The JDK's client repeats the first request's stamp. A server doubted only if `cutwatch-target` differed from `Host`. A request that is repeated for an `Authenticator` had the same hole.

**Fix.** A repeated request can be the same as a first one, byte for byte. So each request of a client that may repeat one is a doubt, in Java and in Go. Its stamp ends in `~`, for servers in other libraries.

**Not built.** A server that remembers request ids misses another replica. Following redirects in the adapter needs a second client, with connections that the program did not lend.

**Cost.** With such a client, an overlap that only could have happened is a gap if one interval ended before the request arrived. Stamps still order intervals, so a correct service still ends `never-held`.

**Test.** `DoubtsTest.aRequestIsRepeatedToTheSameAddress`, `aRedirectTellsAServerInAnotherLibrary`, and `TestARequestThatAJavaClientMayHaveRepeatedIsADoubt`.
