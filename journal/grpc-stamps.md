# Where a gRPC stamp travels

The notices of this design have since been [removed](grpc-without-notices.md).

## Problem

gRPC has room for a stamp in headers and trailers only. A stream's messages, its half-close and a
cancellation have none, and each of them can order two states. `GrpcVerdictsTest` shows it: for each
of these steps, the same handover is a false alarm without the adapter. Whatever we add must also
leave a peer without the adapter working, since services are upgraded one at a time.

## Options

Only the last was built. The others were dropped on paper, for the reason given.

| Option | Why not |
| --- | --- |
| Stamp headers and trailers only | A stream that lives for an hour has one stamp. |
| Append the stamp as an unknown protobuf field | Protobuf only. A peer without the adapter keeps the field, so its `equals` and its copies change. No help for a half-close. |
| Record every unstamped step as damage | Sound, but one routine cancellation would make the rest of the run incomplete. |
| The server agrees to envelopes in early headers | A server without the adapter stays silent, so the client needs a timeout. Early headers end gRPC's retries, and the application's own would have to be tunnelled. A last message in place of the half-close needs a flow-control permit that the application may never give. |
| Ask once for each channel | Behind a balancer, the next call may reach a server that cannot open envelopes. |
| **Headers where they suffice, envelopes by agreement, and a notice for the rest** | Chosen. |

The notice, a unary call beside the real one, does three jobs with one mechanism: it asks about
envelopes, and it stamps the half-close and the cancellation. A server without the adapter refuses it
at once, so no timeout is needed to find that out. A call with one request needs none, because it is
held until its half-close and stamped once.

## Cost

Measured with `clients/adapters/benchmark grpc` on a shared, overloaded machine (µs, three runs each):

| | without | `vector` | `direct` |
| --- | --- | --- | --- |
| gRPC, unary call | 385, 378, 313 | 491, 395, 336 | 560, 390, 381 |
| gRPC, message and echo on a busy stream | 6.07, 6.37, 4.16 | 6.53, 6.73, 4.14 | 7.33, 6.30, 4.29 |
| gRPC, whole stream of one message and echo | 312, 432, 432 | 1504, 1465, 1688 | 1615, 1409, 1367 |

Envelopes are lost in the noise. Notices are not: a stream that carries one message makes three calls
in place of one. Long streams pay that once.

## Short streams

| Option | Outcome |
| --- | --- |
| Remember a server's agreement for each connection | Dropped on paper: behind a proxy, one connection reaches servers that cannot open envelopes. |
| Send bare whatever has the last stamp, and skip that notice | Dropped on paper: the server could not tell it from a step whose notice was refused, and must count those. |
| **Hold a new stream for 100 µs. If it is half-closed by then with equal stamps, its headers say that they cover all of it** | Chosen. Servers of 0.1.0 already understand that header. |

The stamps must be equal, or the server would hear of a later step too early and miss an overlap. On a quiet machine, a stream
that is half-closed at once takes 428, 495 and 481 µs with `direct`, against 350, 375 and 400 without the adapter. One that waits for its
echo still needs both notices: 1,472, 1,454 and 1,538 µs, against 559, 541 and 534.
