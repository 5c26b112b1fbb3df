# A response was stamped before the handler's own stream had closed

Found by the tester of the connectors, a model.

**How it showed.** A stream from `setStreams` lowered a flag in its `close`, and the client's later flag was detected with it.

**Cause.** `HttpExchange.close` sent a covered stamp, and only then let the server close that stream.

**Fix.** With such a stream the response is not covered, and its end gets a later stamp.

**Cost.** Across hosts that is a doubt, unless the handler closes its stream itself.

**Test.** `ResponseBodyTest.whatTheHandlersOwnStreamDoesAsTheExchangeClosesIsStamped`.
