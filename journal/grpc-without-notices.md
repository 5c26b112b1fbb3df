# gRPC with no calls of the adapter's own

This replaces the notices of [the first design](grpc-stamps.md).

## Problem

A notice was a small call beside the real one. It asked whether the server opens envelopes, tried its limit on size, and carried the stamp of a half-close or a cancellation.
Being a call, it met everything that calls meet: credentials, limits on streams, balancers, proxies, graceful shutdowns. Twelve rows of the known issues came from that, and each
fix for one had begun to reopen another. The lazy accept for blocking stubs needed reflection and a hook in every call of the probe, and its monitor
deadlocked programs on JDK 21's virtual threads.

So the adapter is to make no call, hold no monitor around the program's code, and delay nothing. But correct programs must still end `never-held`, and no default may harm one.

## These demands conflict

A client starts a stream, lowers a flag and sends a request, all before its server has said anything.

| The server | An envelope | A bare request |
| --- | --- | --- |
| has the adapter | right | the order is lost |
| does not | its data is corrupt | right |

The client has seen the same in both rows. A half-close is worse: it is one bit of an HTTP/2 frame, and cannot even say that its stamp is unchanged.

## Options

| Option | Outcome |
| --- | --- |
| Envelopes always | Corrupts data at a server without the adapter. Kept as a setting, `Envelopes.ALWAYS` |
| The server answers early with headers | On paper: gRPC stops retrying once headers have come, the handler's own headers would need a tunnel, and the first round trip is still uncovered |
| A second name for each method, which only the adapter serves | On paper: it breaks rules and retry policies that go by method, and the fallback is a second call |
| The stamp in a gzip header | On paper: only a decompressor sees it, and a service cannot install one |
| An unknown protobuf field | A server without the adapter keeps it as data |
| A half-close's stamp as one more request | [Built before](bugs/grpc-half-close-stamp-is-an-extra-request.md): it hangs a handler that asks for an exact number. Reading one ahead would mend that, but must deliver from inside the program's `request`. Kept only under the setting |
| Doubts for all of these | Sound and smallest. But "let go, then close the stream" is an ordinary way to release a lock, and would never end `never-held` |
| Both ends record the call and step, and the checker joins them | Exact on any host, but the checker's searches assume that every edge goes forward in Lamport time |
| **Envelopes where the server is known, the stamp on a board otherwise, and a doubt if it is not there** | Chosen |

The [board](stamp-board.md) makes every step exact on one host, where `run`, JUnit and most tests live. Across hosts it is empty. There the headers list the steps that waited for a connection,
envelopes start with the server's first answer, and the rest are doubts until the user gives the setting. The price is that a test on one host is more exact than the same program deployed.
It can only turn an answer into a gap.

The first design had refused to remember a server for each connection, because a proxy sends the next call elsewhere. The server now tells which two addresses it sees. If the client sees the same two, there is no proxy.

## Limits on size

An interceptor sees no limit. Guessing that limits are round failed for a limit of 1,500 bytes, and made a special case of every 1 KiB chunk.

| Option | Outcome |
| --- | --- |
| The stamp goes ahead in a small message | Interceptors outside the adapter count it |
| No envelope on a long message | Across hosts, every stream of 2 KB messages would be doubts |
| **Deflate the first kilobyte, and pad back to the exact length** | Chosen. What fitted still fits, and what was refused still is |

A message under 1,000 bytes with its envelope simply grows. Some floor is needed, since an empty message has nothing to deflate.

## Cost

From `clients/adapters/benchmark grpc`, on four cores of a machine with a load average near 20 (µs, three runs each). Only the 2,000-byte row differs by more than the noise.

| | without | `vector` | `direct` |
| --- | --- | --- | --- |
| unary call | 241, 382, 209 | 510, 284, 187 | 1022, 284, 232 |
| message and echo on a busy stream, 100 bytes | 4.71, 6.06, 4.35 | 5.48, 5.91, 6.53 | 6.08, 6.01, 5.22 |
| the same, 2,000 bytes | 8.83, 7.19, 8.17 | 19, 13, 18 | 18, 13, 22 |
| stream of one message, half-closed at once | 344, 276, 205 | 253, 315, 339 | 295, 236, 201 |
| the same, half-closed after the echo | 414, 411, 382 | 668, 593, 381 | 362, 363, 505 |

With notices the last row took nearly three times as long as without the adapter. Deflating costs about 5 µs a message, for a payload of one repeated letter; real text was not timed. `Envelopes.ALWAYS` skips it.

## Smaller decisions

- **A cancellation** used to be accepted before it was sent. Now the server hears it in a listener of the call's context, and a handler that polls `isCancelled` can be quicker than any listener.
  So the handler gets a context of its own, cancelled once the stamp is accepted.
- **A handler's exception** was answered by the adapter, if a stack walk showed no interceptor that might want to. Its stamp now goes on the board, and the exception is left alone.
- **A retry** passes on the stamp of each failed attempt's trailers. That broke a test of replays, which had expected a detection though the first server had read the release and its failure caused the replay.
  The test had pinned a false alarm. Its first server now fails before it reads.
- **Envelopes** are opened in the marshaller, and handed to the adapter in a thread-local variable. So interceptors in between see the program's own messages, as a `PrototypeMarshaller` promises them.
- **A call with one request** still starts at its half-close. gRPC flushes nothing of it before, and otherwise no stamp could cover the request.

A test of a draining server once ended `UNAVAILABLE` on grpc-java 1.45.1, which looked like harm. With no adapter, 60 of 12,883 such calls did too, once the handler paused up to 1 ms before its close. With
another call open on the connection, none of 22,107 did, so the test keeps one open.

## What remains, and why

Each pair leaves the same records.

| Limit | One execution | The other |
| --- | --- | --- |
| a response that has arrived, and that the program has not looked at | the program raises a flag with no regard to it, and could have done so before the release | it raises the flag because `isDone()` or a logging interceptor told it |
| a deadline | the server waits for the deadline because the client lets go before it | it takes the token after other work that happened to last as long |
| flow control | the sender takes the token because `onReady` shows that the receiver has read on | it takes it with no regard to that |
| a success from outside the adapter; a peer without it | the answer comes from a process of the run, which has let go | it comes from a stranger |
| a limit under 1,000 bytes | the server takes the message, and needs its envelope | it takes only the bare message |

In the first, the earlier receive is the one that can raise no false alarm. In the next three a doubt would be sound, but would follow every timeout, every write and every call to an outside service.
