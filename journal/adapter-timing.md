# When an adapter stamps and accepts

## Problem

A stamp taken too early, or accepted too late, loses an ordering: a false alarm. One accepted too
early invents an ordering, and hides a real overlap. Each framework's obvious hook is wrong in one of
these ways. So every path is tested by verdicts: never held with the adapter, detected without it,
and for streams and batches still detected when the token is taken one message too soon.

## Choices

| Where | The obvious way | Its fault | Chosen |
| --- | --- | --- | --- |
| Kafka consumer | accept the batch in `onConsume` | the first record's handling follows the last one's sending | a record that accepts its stamp [as it is read](bugs/W7-kafka-batch-copied.md). `poll` accepts the first, since a batch that is not empty is already news |
| servlet response | set the header before the chain, or after it | too early; or the response is already committed | renew it before every call that may commit |
| servlet, once `isCommitted()` | stop renewing | after `sendError` on both containers, and `sendRedirect` or a full Content-Length on Tomcat, the headers have not left | renew whenever the application returns to the container |
| gRPC blocking stub | accept in `onMessage` and `onClose` | the stub runs both ahead of the application | on arrival; until [the notices went](grpc-without-notices.md), when the stub's queue was read |
| OpenTelemetry agent | the application's propagator | the agent never calls it | an agent extension, given the probe as JDK types |
| JDK server | a `Filter` | the stamp needs a wrapped exchange, which the authenticator that runs after filters cannot take | wrap the handler |
| JDK client | accept when `send` returns | the body handler has already run | accept in front of the body handler |
| MicroRaft | set flags in the role listener | a new leader broadcasts before the listener is called | update the flags in `send` too |

The last was checked by taking that one line out of the example: `followed-before-elected` went from
never held to detected, a false alarm. The two watches on leaders could not have shown this, as their
verdicts do not depend on stamps.

## What did not work

- Kafka's `KafkaClusterTestKit` binds its sockets to every interface. The tests start
  `KafkaRaftServer` themselves, on loopback.
- The OpenTelemetry propagator cannot cover responses: no hook is called for them. A test pins this
  limit, and the manual sends users who need replies to the other adapters.

## Blocking stubs

All of this has since been [removed](grpc-without-notices.md): a stamp is accepted on arrival.

`next()` calls `request(1)` before it returns, so the following message or the trailers arrive while the
application handles this one. `hasNext()` only takes from a private queue: no public hook says that the
application has asked for more. Only the last option was built.

| Option | Fault |
| --- | --- |
| Accept at the next `request(1)` | `hasNext()`, and the end of the stream, come with no request: false alarms |
| Hold a callback until the reading thread is seen parked | polls; cannot tell two streams on one thread apart, nor follow an iterator to another thread |
| Hold a callback until the queue is read | an interceptor never sees the end of a stream that is not read to its end, so a limiter would leak permits |
| A wrapper for the iterator | a program that omits it gets a silent wrong verdict |
| **Replace the queue by reflection, and defer only the stamp** | private names, which the tests check on 1.45.1 and 1.85.1. Two more cases follow |

**Interceptors** hear a response on arrival, so a flag that one raised came before the accept: a false alarm.

| Option | Fault |
| --- | --- |
| **Have the probe accept before a change or stamp that the interceptor makes** ([chosen since](bugs/W7-grpc-logging-interceptor.md)) | a check in every call of the probe, and an interceptor can still tell another thread through memory |
| Accept on arrival whenever there is an interceptor | one that only adds a header would hide overlaps |
| Accept on arrival for the callbacks that an interceptor's listener overrides | used until 0.3.0. One that only counts is taken to have heard, which hides overlaps |

The old test of an interceptor that sees the end expected a detection. That was this false alarm, pinned.

**Two threads** on one `BlockingClientCall`: `write` asks `isReady` and then reads the stub's `closeState`, which the reader's
thread can set in between. `hasNext` has the same window for a failure. `closeState` is an `AtomicReference`, whose methods are final, so it
cannot be replaced as the queue is. Accepting every end on arrival would hide overlaps with the last message. So the queue notes which thread is
inside such a window, and an end that another thread delivers then is accepted at once.

## Responses that are committed but have not left

Jetty 12 takes a header after `sendError`. Tomcat's `ResponseFacade` drops it, though the response behind
it would take it. Holding `sendError` and `sendRedirect` back until the filter returns needs no
reflection, but Jetty sends a redirect at once, so that would change the program and hide a real
overlap. A `Valve` would need a second kind of registration. So the filter reads the facade's field.

A wrong guess: that reaching Content-Length behaves alike on every Tomcat. 11.0 closes the response when
a stream reaches it; with a writer it waits for the servlet's return.

## Old libraries

Each adapter is compiled against the newest library, and a second Surefire execution swaps in the
oldest. A test asserts which jar was loaded. Kafka's broker needs its own version of the clients, so it
runs in a child process. Two calls are chosen by whether the method exists: `ConsumerRecords.nextOffsets`
(Kafka 4.0) and `TextMapGetter.getAll`. Always using the old constructor would drop the next offsets,
without which Kafka Streams does not commit.
