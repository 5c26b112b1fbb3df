# Figures that were measured by the way

**Problem.** The manual's pages had gathered figures that were each measured once, on the code of that day, to answer a
question on that page. A reader could not tell them from the current ones.

**Choice.** They stand here, and the pages keep only what follows from them. Current figures are in
[Performance](../docs/performance.md).

## Round trips between nodes

| round trip between any two of three nodes | delay: p50; p99 |
| --- | --- |
| none | 13; 24 ms |
| 2 ms | 18; 29 ms |
| 30 ms | 73; 84 ms |
| 80 ms | 239; 329 ms |

Each row is 15 s of `soak --transport memory --scale 0.25` on one machine, through a proxy that holds bytes back, with
the data in memory. The host was beside one of the nodes. No row had an election.

## Adapters

These are from `clients/adapters/benchmark`. Both ends and the embedded node run in one JVM, over loopback. After two
rounds of warm-up, the three columns are timed in turn, three times. Calls and requests go one at a time.

| µs an operation, three runs | without Cutwatch | `vector` | `direct` |
| --- | --- | --- | --- |
| gRPC, unary call | 241, 382, 209 | 510, 284, 187 | 1022, 284, 232 |
| gRPC, message and echo on a busy stream | 4.71, 6.06, 4.35 | 5.48, 5.91, 6.53 | 6.08, 6.01, 5.22 |
| gRPC, the same with 2,000 bytes | 8.83, 7.19, 8.17 | 19, 13, 18 | 18, 13, 22 |
| gRPC, stream of one message, half-closed at once | 344, 276, 205 | 253, 315, 339 | 295, 236, 201 |
| gRPC, the same, half-closed after the echo | 414, 411, 382 | 668, 593, 381 | 362, 363, 505 |
| Kafka, record produced and then consumed | 2.12, 1.97, 1.52 | 2.21, 2.30, 1.97 | 2.33, 2.28, 2.03 |
| HTTP, JDK client to JDK server | 323, 314, 315 | 338, 332, 329 | 342, 342, 310 |
| HTTP, JDK client to a servlet in Jetty | 311, 330, 340 | 334, 380, 402 | 341, 341, 370 |
| OpenTelemetry, traced gRPC call (on an overloaded machine) | 286, 274, 228 | 259, 283, 211 | 287, 220, 266 |

They come from a virtual machine with 32 AMD EPYC cores and JDK 17. The gRPC rows had four of them, while the rest were
busy. The other rows are of earlier adapters (`5f99b97`; the last, `ed90b5d`), and but for the last had the machine to
themselves. A round trip takes about 250 µs there even without Cutwatch. One cost stands out: a gRPC stream's message of
over 1,000 bytes is partly deflated to make room for its stamp, unless you choose `Envelopes.ALWAYS`. With only two
processes, `vector` stamps are at their smallest.

## The load generator

| standard load, on 32 shared cores | the service's cores | history, bytes a message |
| --- | --- | --- |
| scale 1 on sockets | 14 | 2.8 |
| scale 1 in memory | 0.64 | 2.9 |
| `--scale 16.67 --rate 15000000` in memory, on three agents | 10 | not measured |

At scale 1 on a busy machine, the standard error of `soak --alternate` was 0.007 core after 20 s in memory, and 0.10
after 60 s on sockets.

## Probes

- With 64 threads on one Java probe, at two million calls a second on 32 cores, up to four calls in 1,000 took over 1
  ms.
- With 64 goroutines that only changed one Go probe's flags, on 4 cores, one call in 1,000 took about 5 ms.
- A JVM's first `Probe.open` spent about 30 ms having the other calls compiled.
- At 600 processes, `vector` stamps added 4.4 times the application's traffic.
- The JUnit extension's own tests, each with a node of its own, took about 2 s in all. It brought 27 jars, of 7 MB.

## Slow cases

- With two `AT LEAST 1` terms over hundreds of processes, each hold cost about 0.1 ms of checking, or more.
- At the full rate, detections came up to 2.6 s late while nodes were replaced or a shipper returned with a backlog, and
  1 to 4 s late when a node lost power.
- On an overloaded machine, commits once froze for 68 s.
- Twelve nodes held 15 million messages a second in 0.3.0, and 9 million [in a later run](thousand-machines.md).
