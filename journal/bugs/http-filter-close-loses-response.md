# A response was lost when a filter closed the exchange

Found by the tester of `adapters`, a model. [Holding the headers for the body](W5-http-streamed-body.md) had caused it.

**Cause.** The held headers were let go only through the wrapper, and a filter has the real exchange.

**Fix.** Behind a filter or another handler, they are let go when the handler returns. A body that another thread goes on with is then counted as unfinished.

**Test.** `ResponseBodyTest.aResponseLeavesThoughAnOuterHandlerClosesTheExchange`.
