# The stamp of an HTTP body was often not accepted

Found by the tester of `adapters`, a model. The fixes for [an unread body](http-unread-body-hides-overlap.md) and [a filter's close](http-filter-close-loses-response.md) had caused it.

**How it showed.** A server let go between its headers and its body. That was a false alarm if the client mapped the body, read lines, skipped bytes or met an error, or if the handler left the body to another thread. With `buffering(ofInputStream())` an overlap was hidden.

**Cause.** The client told the JDK's subscribers apart by their class, which does not show what they wrap, and its stream passed over `skip`. The server let the headers go whenever a handler returned.

**Fix.** The subscriber's first request shows, by its callers, whether the JDK's stream is behind it. That stream's second request comes from the application's first read, and accepts the stamp. A buffered stream is wrapped. The headers go on waiting after the handler's return, unless a filter or an outer handler could close the exchange.

**Cost.** A walk of a few frames for each response with a body. A stream's failure is reported after its first read has begun. A stream that is both buffered and mapped, or is behind the application's own subscriber, is accepted on arrival.

**Test.** `BodyReadersTest`, and `ResponseBodyTest.aBodyThatAnotherThreadWritesAfterTheHandlerReturnedIsStamped`.

**Later.** [A body is accepted on arrival](../http-stamps.md#when-a-response-is-received) again, which hides no overlap in real time. The stack walk is gone.
