# The Java agent: how a stamp crosses a connection that nobody edits

## Problem

A tester, which was a model, found no way to watch ZooKeeper or Hazelcast. Rules alone are not enough: with no stamps on
the sockets, each handover is a false alarm. A stamp must therefore reach the reader of a TCP stream between hosts, a
peer with no agent must notice nothing, the program must never wait, and a saturated server may lose at most 5%.

## Options

| option | how far it was tried | outcome |
| --- | --- | --- |
| Each end records offsets, and a step before the checker joins them | On paper. | A reader's Lamport time is too low until the join, so that step must write every history anew, and wait for the slowest host to do it. |
| The reader's agent queues its events until the offsets' stamps have come | On paper. | A kill loses the queue, so a run with kills could never end `never-held`. |
| Frames from the first byte | A prototype, [`Framing`](../measuring/experiments/agent-tcp/Framing.java). | It is the cheapest, but it harms. After two writes of 4 bytes, `available()` said 48 and a read of 8 gave 4. A plain peer got 24 bytes for 4. To ask the peer first, a connect would have to wait. |
| Offsets joined at the reader: a UDP **notice** goes ahead of each write | Built. | It changes no byte, and a loss is only a doubt. But it halves an echo server's throughput. |
| Notices within a budget, and always after a change of a flag | Built, and landed first. It is the default. | It costs 13% on one thread and 38% on three. A flag on every request brings back the whole cost, and beyond the budget races are gaps. |
| **Notices at first, and frames once a connection is busy** | Built. | Chosen at first. It is now `frames: true`, and [off by default](#why-frames-are-off). |

## Measurements

[`echo`](../measuring/experiments/agent-tcp/echo) saturates a server that only reads and writes 100 bytes, on 64
connections over loopback. It is the worst case: a request takes 10 µs, an empty `recvfrom` 0.4 to 0.5 µs, and a
datagram's send and receive 5 to 6 µs. All designs run at once and take turns in slices of 100 ms, since the machine was
shared and one design's slices differ by 50%. Each figure is the change in the mean of 40 to 60 slices of one run. Two
plain servers in one run were up to 1% apart, and once 4%.

| design | one thread: 103,000 requests a second | three threads: 270,000 |
| --- | --- | --- |
| a notice for every write | -52%, in another run | -82% |
| notices within the budget | -13% | -38% |
| frames from the first byte, in other runs | -7%, before its reads and writes had one buffer | -4% |
| **notices, then frames** | **-5%** | **-7%** |
| a hold on every request, and no ports | -7% | -18% |
| the same, with notices alone | -54%, in another run | -82% |
| the same, with notices and then frames | -18% | -32% |

Notices do not scale with threads: three get no more through than one. The likely cause is that all share one UDP socket
and its locks. That was not profiled.

[`zookeeper`](../measuring/experiments/agent-tcp/zookeeper) saturates three servers with writes, in slices of a second,
under the example's rules, which set a gauge at each commit. With notices alone, on four cores, the mean fell by 4% from
25,650 writes a second, while other work shared the machine. ZooKeeper writes many commits at once, so it would not have
shown the need for frames.

## How frames begin without a wait

Neither end can know that its last datagram came. So the writer offers an offset some way ahead, with a random token.
The reader's agent accepts only an offer for its own two addresses and ports, and only if it has had the notice of the
first byte. If the acceptance is there when the writer reaches the offset, the token goes into the stream and frames
follow. If not, the writer goes on as before, and offers an offset twice as far off. The reader looks for the token at
that one place.

One case is left: the acceptance came late, the newer offer was lost, the program's own bytes at that offset begin like
the token, and nothing follows them. The reader then keeps those bytes until more come.

A framed read must behave as a plain one. It asks the kernel for more until the program's buffer is full or the socket is
dry, which edge-triggered epoll also needs. `available()` reads ahead, but leaves one byte in the kernel, so that a
selector still wakes. `FramesTest` holds both to the plain stream's answers, however the kernel divides it.

## Why frames are off

A tester, a model that had not written them, harmed a program in three ways within minutes. Each passed with notices alone or with no agent.

| what it did | what happened | cause |
| --- | --- | --- |
| Read 12 connections slowly through `BufferedInputStream`, with a heap of 64 MiB | Eight readers ran out of direct memory. | Each `available()` drains the kernel again, into a buffer of up to 8 MiB that never shrinks. |
| Called `setOOBInline` on another socket while an offer stood | `available()` stayed 0 at the offered offset, and one read in 900 hung there. | Once frames are forbidden, no newer offer tells the reader that the last is withdrawn. A lost datagram should do the same. |
| Sent urgent data twice | The framed stream broke. | Linux puts the first urgent byte into the stream. |

"Never harms the program" weighs more than 5%, so the default is the design that changes no byte. It misses 5% on an echo
server, and met it on ZooKeeper. None of the three is mended.

## Wrong guesses

- **That the budget would be enough.** It was chosen on ZooKeeper and on one thread. Three threads showed otherwise.
- **That a notice may cover all that a write offers.** The kernel may take only a part, and the program may then send
  something else in its place. If the second notice is lost, the old stamp covers the new bytes. A test showed that false
  alarm. The writer now records a doubt if a flag changes before the rest has gone. Frames have the same hole and cure.
- **That a closed socket has no descriptor.** It keeps its number, so a second `close` would have been taken for that of
  the next socket with the number. The hooks now look at the socket's state.
- **That loading Netty's splice task shows that the program splices.** Every epoll channel loaded it. The hook is now on
  `spliceTo`.
- **That a first measurement showed a budget's cost.** It said 25%, but the budget had filled during the other designs'
  turns.

## Rules

A flag with only some of its rules is true at the wrong times, so a flag is declared only once all have bound, and is
given up when one fails. A marker flag then gives the gap to its own watches, as for a log's unmatched pattern.
`recordGap` would have given one to every watch of the process. A method that is overloaded must be named with its
parameters, because one overload often calls another, and a `mark` on both would be a false `TWICE`.

## A server that was not used in the design

Three members of Hazelcast 5.5 joined and left under writes, with three rules, on one host. Two writers of one partition
were `never-held` in 237,087 holds. With `ports` left out, the same run had 633 false alarms.

## What stands in the way

- **Short connections.** With a connection for each request, the throughput falls by 39%, since its greeting, writes and
  closes all have notices. A stamp of a close could be left out when it has no news.
- **Three threads lose 7%,** and a hot rule much more. Each accepted stamp and each change goes through the process's one
  clock, and a rule also takes its flag's lock and makes its key as text.
- **The opening of a connection carries no stamp.** The greeting could have one, but it leaves before the client has a
  port, so the server cannot tell whose it is.
