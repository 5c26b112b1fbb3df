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
| Notices within a budget, and for eight hops after a change of a flag | Built, and landed first. | Every read took a lock and recorded a doubt, so it cost 14% on one thread and 53% on three. |
| Notices at first, and frames once a connection is busy | Built: [`FrameReader` and `FrameWriter`](../measuring/experiments/agent-tcp), wired in as of `2463798b`. | Chosen at first, but [it harms programs](#why-frames-lost). |
| A datagram only with news, and silence taken to mean none | On paper. | One lost datagram is a false alarm. The sender could record a doubt until it is acknowledged, but that covers no third process. |
| **Notices only with news. Shared memory on one host, and doubts that are put off between hosts** | Built. | Chosen. |

## The design

**News is exact.** Two processes that answer each other raise each other's Lamport times for ever, so a changed stamp says
nothing. The agent keeps a vector that counts only changes of flags, and doubts. A notice lists the counts that have risen
since the connection's last one. A reader that finds none new does not even accept the stamp. If a notice was lost, or
over 64 counts have risen, the reader passes the stamp on as a change of its own.

**On one host, silence can be checked.** Each end has four words in a shared file. Before a write it sets one, which has
its number of notices and the end of its bytes. The notices themselves go on the board. So a request with no news costs
one cache line each way, and no doubt.

**Between hosts it cannot,** so a read with no notice stays a doubt. But a doubt is needed only before the next change of
a flag, or the next word to a peer, so one stands for many reads. A restart then begins with a doubt, in case a kill came
first. Each read still asks the kernel for mail, since a relay must pass news on with its very next write. That is now a
`poll` with no lock.

**A budget that is exceeded sends nothing.** At 100,000 writes a second, 2,000 notices leave 98% of the reads in doubt.

## Proof

`TrueOrderTest` runs the real `notices` package over a model of TCP, in which each signal carries all that its sender
truly knew. It has lost, late and doubled datagrams, short writes, full boards and slots, peers with no agent, kills,
resets and reused ports. At each change of a flag, the record may have no order that is not true, and must have a later
doubt for each that it lacks. Without faults it may lack none, however small the budget. It caught each of six planted
faults.

It assumes that no port is used again within a second, and that no datagram outlasts that, or a restart of its server.

It found several ways in which notices passed for those of another connection with the same ends, all needing a reused
port. For example, a server's notice to every agent that had greeted it stayed with one that later got the same port. A
datagram therefore has the time of the client's greeting or connect. It also showed that a new connection must not take
a live one's slot, since the notices that wait there are lost.

## Measurements

[`echo`](../measuring/experiments/agent-tcp/echo) saturates a server that only reads and writes 100 bytes, on 64
connections over loopback, which is the worst case. All set-ups run at once, and take turns in slices of 100 ms. Each
figure is the change in the mean of 34 slices against a plain server in the same run. There were three runs of each
commit, in turn, on 32 idle cores of an AMD EPYC. The clients have the agent too.

| design | one thread: 72,000 to 100,000 requests a second | three threads: 173,000 to 187,000 |
| --- | --- | --- |
| notices for eight hops | -15%, -14%, -14% | -55%, -53%, -51% |
| notices, then frames | -5%, -9%, -6% | -22%, -14%, -19% |
| **notices with news,** on one host | -2%, +2%, -3% | +2%, -5%, +2% |
| the same, for clients with no agent | +6%, +3%, +2% | +2%, -2%, +1% |
| the same by datagrams, while a spent budget still sent 2,000 a second | -15%, -11%, -12% | -10%, -14%, -14% |
| a hold on every request, with no ports | +3%, +7%, +2% | -4%, -7%, -6% |
| that hold, on one host | -6%, -1%, -5% | -12%, -15%, -14% |
| that hold, by datagrams | -41%, -43%, -39% | -76%, -77%, -77% |

With a connection for each request, a plain server takes 13,000 to 16,000 a second on one thread, and 28,000 to 36,000 on
three.

| design | one thread | three threads |
| --- | --- | --- |
| notices for eight hops, with or without frames | -53%, -52%, -53% | -75%, -75%, -74% |
| **notices with news,** on one host | -33%, -28%, -33% | -51%, -54%, -52% |
| the same by datagrams | -55%, -54%, -52% | -66%, -66%, -68% |

An agent cannot speed a server up, so the gains show an error of up to 7%. The turn that follows short connections was 7
to 17% slower than its twin, so the new design is compared with the twin. The older ones had only that slower baseline,
which flatters them. The three changes were not measured apart.

Two more changes followed. Each was timed in one run of 20 to 26 slices, on one thread of a busy machine, so these are
only hints:

| change | loss |
| --- | --- |
| A spent budget sends nothing. | 8% by datagrams, where one host lost 3%. |
| Ends that share memory leave the mailbox and its lock alone. | Short connections lose 27%, against 32% in the same run. |

[`zookeeper`](../measuring/experiments/agent-tcp/zookeeper) saturates three servers with writes, under the example's
rules, which set a gauge at each commit. With notices for eight hops, on four shared cores, the mean fell by 4% from
25,650 writes a second. With notices with news, on five cores of a busy machine, it fell from 27,300 by 6% on one host,
and by 8% with datagrams. That is one run of 20 slices, which ranged from 18,000 to 35,000, so it cannot tell the two
designs apart. The run on idle cores gave no result, for an unknown reason.

## How frames began without a wait

Neither end can know that its last datagram came. So the writer offers an offset some way ahead, with a random token.
The reader's agent accepts only an offer for its own two addresses and ports, and only if it has had the notice of the
first byte. If the acceptance is there when the writer reaches the offset, the token goes into the stream and frames
follow. If not, the writer goes on as before, and offers an offset twice as far off. The reader looks for the token at
that one place.

One case is left: the acceptance came late, the newer offer was lost, the program's own bytes at that offset begin like
the token, and nothing follows them. The reader then keeps those bytes until more come.

A framed read must behave as a plain one. It asks the kernel for more until the program's buffer is full or the socket is
dry, which edge-triggered epoll also needs. `available()` reads ahead, but leaves one byte in the kernel, so that a
selector still wakes.

## Why frames lost

A tester, a model that had not written them, harmed a program in three ways within minutes. Each passed with notices alone or with no agent.

| what it did | what happened | cause |
| --- | --- | --- |
| Read 12 connections slowly through `BufferedInputStream`, with a heap of 64 MiB | Eight readers ran out of direct memory. | Each `available()` drains the kernel again, into a buffer of up to 8 MiB that never shrinks. |
| Called `setOOBInline` on another socket while an offer stood | `available()` stayed 0 at the offered offset, and one read in 900 hung there. | Once frames are forbidden, no newer offer tells the reader that the last is withdrawn. A lost datagram should do the same. |
| Sent urgent data twice | The framed stream broke. | Linux puts the first urgent byte into the stream. |

Each could have been mended, but each new way to use a socket could bring another. A design that changes no byte has none.

## Wrong guesses

- **That the budget would be enough.** It was chosen on ZooKeeper and on one thread. Three threads showed otherwise.
- **That a notice may cover all that a write offers.** The kernel may take only a part, and the program may then send
  something else in its place. If the second notice is lost, the old stamp covers the new bytes. A test showed that false
  alarm. The writer now records a doubt if a flag changes before the rest has gone. Frames have the same hole and cure.
- **That a closed socket has no descriptor.** It keeps its number, so a second `close` would have been taken for that of
  the next socket with the number. A connection is now found by the descriptor's object too.
- **That loading Netty's splice task shows that the program splices.** Every epoll channel loaded it. The hook is now on
  `spliceTo`.
- **That a first measurement showed a budget's cost.** It said 25%, but the budget had filled during the other designs'
  turns.

## Rules

A flag with only some of its rules is true at the wrong times, so a flag is declared only once all have bound, and is
given up when one fails. A marker flag then gives the gap to its own watches, as for a log's unmatched pattern.
`recordGap` would have given one to every watch of the process. A method that is overloaded must be named with its
parameters, because one overload often calls another, and a `mark` on both would be a false `TWICE`.

## Servers that were not used in the design

Three members of Hazelcast 5.5 joined and left under writes, with three rules, on one host. Two writers of one partition
were `never-held` in 237,087 holds. With `ports` left out, the same run had 633 false alarms.

Three Ratis 3.2.2 servers, on gRPC with a shaded Netty and its native epoll, took 398 writes through a kill and a restart.
No follower was told of a commit early, in 1,538 values. Two Tomcats 10.1 replicated 40 sessions, with rules in the
server's own class loader and in a compiled JSP, and none was copied before it was made. Both ran on one host.

Two rules that a newcomer would write were wrong. One named a method by a subclass that inherits it, and the error now
names the class that has it. The other watched the writes of an `AtomicLong`, which acts only once. That now fails too.

## What stands in the way

- **Short connections** cost about 30 µs each. A profile on busy cores was flat: calls of the kernel for the addresses, and
  cold lines of the board. The slices hold only a few seconds of work, so some may be warm-up.
- **A flag on every request, between hosts,** needs a datagram for every reply, and a process's threads share one UDP
  socket. Only frames, or a join before the checker, avoid that.
- **A read from another host** costs a call of the kernel, to look for mail.

## A warning that came once

`ZooKeeperIT` demanded that the agent print nothing. In one of three full runs of the tests, a server warned that bytes from a peer's election port had no stamp.
A connection's first notice counts only if it is filed within a second of the accept, and the server can answer before that only if the client's greeting is still fresh. So a stall at that moment can do this by design. That is the likely cause, and it was not reproduced.
The warning now names it. The examples' tests allow it once among all lives of all servers, and still demand `never-held` of watches that only stamps can order. A port that was not stamped would make every server warn.

To allow none, the agent would have to take a first notice however late it is filed. But after a reset, a later connection can have the same ends, and that second is all that tells their notices apart.
A wrong stamp is worse than a doubt, so the rule and the allowance stay.
