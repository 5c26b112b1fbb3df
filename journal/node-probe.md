# A probe for Node.js

## Problem

A correct saga that passed through a Node.js front end gave 20 false alarms in 20 transfers, since nothing carried its stamps. The probe had to
install with no compiler, survive a SIGKILL, and write the spool that the shipper already reads. But Node.js has no `mmap`, no `fcntl`, and no wall
clock finer than a millisecond.

## The system calls

Only the last option was built. The others were ruled out on paper.

| option | verdict |
| --- | --- |
| Plain writes, and a claim in place of the locks | Readers already take a living claim for a lock. But the probe could not see a sealer's lock or a namesake's, so two could write one history. The shipper and three probes would need a new protocol. Each event would also take three system calls |
| A child process takes the lock on a descriptor that it inherits | It needs Perl or a very new `flock`, which small images lack. There is still no mapping and no clock |
| An addon of our own, built with the release | It would run only on the builder's processor and C library |
| **Koffi**, a library for calling C, which ships builds for glibc and musl | Chosen. It is what `ctypes` is to the Python probe. `clock_gettime` takes 77 ns through it, and a store to the mapping 16 ns, or 37 with a `BigInt` |

The rest follows Go's probe, less its locks between goroutines. It runs the same tests of kills, restarts, namesakes, containers and full disks, and
gives the same bytes as Java's for a random script. We ran it only on x64 with glibc. Its own tests also passed on Node.js 22 and 26.

## When a stamp is taken

`writeHead(200)`, then a flag's fall, then `end()` is ordinary code. `writeHead` fixes the headers, and no public hook comes later. So the probe adds
its headers in `OutgoingMessage._send`, which is private but is what lets them leave. One hook then serves both ends, raw header lists and
proxies that copy a peer's headers.

`fetch` has public channels. But to those, every body is a stream, and a proxy may declare the length of a real stream. Taking every declared length
for a whole body would give false alarms there, and taking none would make each `POST` a doubt.

**A wrong turn.** We first stamped a request when it was made, and had a wrapper of `fetch` mark those whose length the program had not declared. A tester, who was a model, showed that the wrapper
changed requests: it lost a body that came from a getter, and a `Request`'s referrer. And a request that waited for a pool's one connection kept its early stamp, which was a false alarm.
So both clients now stamp the bytes as they reach the socket, where the first piece shows whether it is the whole body, and `fetch` is not wrapped.
The price is that a reply which comes while a new connection opens now orders that connection's request. The tester also crashed a program with undici 5, whose headers are text.

**Over HTTP/2** `fetch` still had its early stamp, which was found by reading. It is now stamped as its session opens the stream. A stream that is over the server's limit
waits inside Node.js with its headers fixed, so it carries a doubt. Trying that on Node.js 26, whose `fetch` uses HTTP/2 unasked, showed a worse fault: its undici gives
a reply's headers as an object, and the probe threw at every such reply.

## One probe

If `--require` opened one probe and the program another, the messages would order none of the flags, and every correct saga would be a false alarm. So there
is one, whoever opens it first, and two copies of the package share it. It opens at the first message, so `npm` and other tools that inherit `NODE_OPTIONS` stay out of the run
unless they use HTTP.

## A reply with no stamp

Go's adapter only counts one, unless that server has stamped before. But the first case above had back ends with the OpenTelemetry adapter, which stamps no reply, so
that rule would have left all its false alarms. Here every such reply is a doubt. That costs a correct program nothing, since stamps still order it. It costs
a wrong one a gap in place of a detection, and only if the reply came between two intervals that did not overlap in real time.

## What is left

- A reply that nothing awaits is still heard when it arrives, and orders what follows. A process has one order of events, so only a clock for each task could tell.
- `http2`, and so gRPC, is not stamped.
