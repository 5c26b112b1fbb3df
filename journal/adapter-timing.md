# When an adapter stamps and accepts

## Problem

A stamp taken too early, or accepted too late, loses an ordering: a false alarm. One accepted too
early invents an ordering, and hides a real overlap. Each framework's obvious hook is wrong in one of
these ways. So every path is tested by verdicts: never held with the adapter, detected without it,
and for streams and batches still detected when the token is taken one message too soon.

## Choices

| Where | The obvious way | Its fault | Chosen |
| --- | --- | --- | --- |
| Kafka consumer | accept the batch in `onConsume` | the first record's handling follows the last one's sending | a list that accepts a record as it is read. `poll` accepts the first, since a batch that is not empty is already news |
| servlet response | set the header before the chain, or after it | too early; or the response is already committed | renew it before every call that may commit |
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
