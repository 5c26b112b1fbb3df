# Plain channels in place of Netty

**Problem.** With the standard load on 60 hosts, the shippers took 2.2 cores and the three stores' threads 0.6. A shipper wakes once a tick, and by then its code has left every cache. So it pays for each layer that a frame
passes, and not for the bytes. Netty's loop, timer, pipeline and buffers were over a quarter of its thread.

[An earlier page](tick-cost.md) had turned this down, as worth 0.07 cores. That was measured with one host. [Bypassing only Netty's decoder](fixed-costs.md) had gained nothing, so the whole of it had to go.

## What there is now

`EventLoop` is one thread with a selector, a queue of tasks and a heap of timers. `TcpLink` frames messages, and `Tls` feeds an `SSLEngine`. All links of a thread share four buffers, and a link copies only what it must keep.
`Transport` and `Link` are as they were, so the store, the shipper and the simulation did not change. The limits are the same too: 64 handshakes at a time on a thread of their own, 10 s for each, and frames of 8 MiB.

The product has seven jars fewer, and about 500 lines more of its own.

## The gain

Three shippers of each build ran side by side in one soak of 18 hosts, at a tick of 50 ms, on three cores of a busy machine. Figures are from `schedstat`, for 26 s from the 12th second of the run.

| | the shipper's thread, us a tick | its compilers | resident MiB |
| --- | --- | --- | --- |
| Netty | 988 | 597 | 70 |
| plain channels | 794 | 444 | 61 |

A prototype that did nothing but send had been halved. The real shipper lost a fifth, since most of it was [its own work](bare-tick.md). The stores' gain was not timed apart from the steps on that page.

## BoringSSL lost

Conscrypt 2.9.0 is BoringSSL behind `SSLEngine`. It needed three changes: its provider for `Credential`'s context, direct buffers, and no `setNeedClientAuth` on a client.
Thirty shippers of each kind ran side by side at the standard load with TLS, on eight cores, for 20 s from the 37th. The nodes had the JDK's TLS in one run, and BoringSSL in the other.

| | the JDK's | BoringSSL |
| --- | --- | --- |
| a shipper's thread, us a tick | 521; 504 | 473; 465 |
| its compilers, us a tick | 320; 313 | 62; 56 |
| all of its CPU since its start, s | 3.95; 3.70 | 3.13; 3.02 |
| three stores' threads, cores | 0.247 | 0.237 |

So it saves a shipper 8%, and a store nothing that shows. The rest is the optimising compiler's work on the JDK's AES, which is paid once. Against that stand a native library with no build for musl, a second TLS
beside that of the ledger and HTTP, and handshakes that cannot leave the store's thread. The prototype had gained a quarter, but TLS was a far larger part of it.

With BoringSSL a shipper could do without the optimising compiler, and so without counters in its code. In a run of 15 hosts that took its thread from 531 to 465 us. It was not tried on a host with thousands of spools.

## Not built

| option | why not |
| --- | --- |
| Further threads that read a crowded store's links, as there were | Each cost a hand-off for each frame. Six stores' threads now take 0.7 cores in all for 300 hosts. A store with 1,000 hosts on TLS has not been measured again |
| A page that is written once, into the buffer that is sent and logged | All copying of memory is 3% of a shipper's thread. A page goes to three links, each with its own keys, and outlives the buffer that a store reads into |
| The ledger on this loop too | Ratis makes blocking calls from threads of its own, so `server.transport` would need a hand-off each way. The two stacks can become one when Ratis goes |
