# One frame for a host

**Problem.** A shipper sent each page to two stores at each tick, and to a third every other tick. Each of the three acknowledged. A checking node that did not hold the page heard of it, asked for it and was sent it.
So each host cost five frames in two ticks, and the two racers, which have the least time, read a frame from half of the hosts or from all. The fleet's shippers took 0.55 ms a tick with TLS, against a floor of 0.18.

## What a tick did

`strace` and a profile of shippers at the standard load on 60 hosts, with TLS:

| at each tick | before | now |
| --- | --- | --- |
| wake-ups of its thread | 1.3 | 1.2 |
| writes | 2.6 | 1.2 |
| reads | 0.9 | 0.45 |
| `epoll_wait`; `stat` | 2.1; 1 | the same |

The figures under "now" are counted from the design: a page, two questions and two pulses a second, and five acknowledgements. The interpreter had 1% before. By where samples fell, the first compiler's code had 39%, inlined code 17%, the optimising
compiler's 9%, native code 14% and the kernel 20%. The two and a half writes took 28%, of which the JDK's TLS had 15 points. Reading took 14%, sleeping and waking 12%, spools 12%, clocks 8% and the `stat` 5%. Copies of the page were under 3%.

## The design

A settled shipper sends its page to one home store, its **relay**. That store gathers the tick's frames as before, and sends one frame to each peer that holds the group or checks the run.

- **It is the old fetch, unasked.** A store could always ask a peer for unconfirmed pages, under two rules that keep a leave safe: the peer's epoch is no older than the shipper's, and the asker stays or knows that it leaves.
  A relay obeys the same rules, and its peer keeps a page only if the group is its own. So a frame need not name its recipients: its epoch does. A page that follows a hole is dropped, and fetched.
- **The relay is the home store whose node checks least.** Racers then read a frame or four a tick, and none from hosts. All of a host's streams rank stores alike, so they share a frame.
- **Silence is reported by the others.** The relay acknowledges every 100 to 400 ms, which is too rarely to miss it in time. A store whose stream has been quiet for one and a half of its last gaps says so on its own link. One such link may wake the shipper.
- **Anything unusual goes back to fan-out:** a lull, a silent store, a stand-in, a backlog, a verdict that waits. All three then get each page at once, so the lazy third copy and its rule for overdue streams are gone.

| not chosen | why |
| --- | --- |
| an acknowledgement at each tick | It would have been a read at each tick, and a write for each host on the store. That is more than the three stores' rare ones cost |
| relaying for stand-ins too | A stand-in follows only its own groups. Failures are short, and cost no more than they did |
| writing a page straight into the buffer that is sent | Copies are under 3%, and the page must be kept until it is confirmed |

### What went wrong

- **A relay was dropped for 30 s at its first lull.** But a racer that pauses reports a lull too. In one soak two of three stores relayed where one should have, probably since a profiler had paused them. It now takes two lulls in 3 s.
- **The shipper forgot a page as soon as it was confirmed.** With fan-out it had waited until all three had been sent it. When the relay and one other store lost power together, the third had a hole until they returned.
  `SilentHoldersTest` found that. Relayed pages now stay for 0.5 to 1 s more.
- **A lull excused the store that reported it,** so that a dead relay would not make all three seem silent. But a store with a full disk reports lulls too. Without the excuse, the slowest of 40 simulated worlds turned from three full disks in 750 ms, not 810.
- **We expected a shipper to gain a quarter.** But the first write of a tick is the one that runs cold. The second and third had found their code in the cache.

`FailingRelayTest` strikes the relay in nine ways, at each of five steps of a page's way. No byte may be confirmed over 0.4 s later than without the fault.

**The price.** A store that is not the relay and only pauses is missed when its link ends, after 5 s, and not after 0.3 s. Pages have two copies meanwhile, where a larger cluster used to make a third on a stand-in.

## The race

`2463798b` against it with this page's changes alone, in turn on 32 cores that ran nothing else, with TLS and a tick of 50 ms. Every answer was right. So the gain is that of the relay and of the JVM's settings together.
The next section gives the settings' by itself. In the fleet both builds' checkers were behind, which its delays and its nodes' totals mostly show.

| load | figure | fan-out | relay |
| --- | --- | --- | --- |
| `--shape fleet --watch-count 20 --retain 60`, 300 shippers, 20 s after 25 | shippers, cores | 4.22, 4.56, 4.52 | **3.20, 3.01, 2.57** |
| | of which their one thread; their compilers | 3.12, 3.51, 3.37; 0.8 to 0.9 | 2.81, 2.69, 2.29; 0.2 |
| | six stores' threads, cores | 1.48, 1.27, 1.45 | **1.34, 1.10, 0.88** |
| | p99 of the stages `wire`; `sync`, ms | 30, 22, 29; 53, 62, 34 | 15, 12, 9; 37, 24, 18 |
| | p99, ms | 2,847, 11,594, 3,835 | 1,790, 692, 389 |
| | the stores' traffic | 0.17, 0.14, 0.16 | 0.19, 0.18, 0.17 |
| `--transport memory --shippers 60`, 10 s after 20, two runs | shippers, cores | 1.30, 1.24 | **0.67, 0.62** |
| | nodes, cores | 1.34, 1.28 | 1.45, 1.40 |
| | p99, ms | 92, 94 | 97, 92 |
| | finish to verdicts, s | 0.33, 0.39 | 0.41, 0.38 |
| the same with `--faults nodes`, 35 s after 15 | cores in all; shippers | 6.06, 6.06, 6.36; 2.3 to 2.5 | 5.87, 5.50, 6.10; 1.9 to 2.1 |
| | p99, ms | **158, 147, 235** | 188, 276, 286 |
| | the longest delay, ms | 360, 334, 431 | 508, 432, 511 |

A shipper's thread took a fifth less. Huge pages alone give 14%, so **the relay itself saves a shipper little,** about a tenth. It takes a fifth off the fleet's stores, and spares the racers. On 60 hosts the nodes gained nothing.
It was kept for the fleet, which is the target that counts most. A shipper's peak was 90 MiB in the fleet, and 92 through faults.

**Through faults it was slower, and twice missed 250 ms.** Those two runs, and the worst of the fan-out's, waited most for the machine's host (59, 101 and 36 s, against 2 to 15).
One likely cause is that a restarted node checks nothing, and so became every host's relay while its code was cold. A store now comes last for its first 20 s. That was not in the race. One later pair of runs, with 24 hosts at `--scale 0.4` on eight cores of a crowded machine,
had a p99 of 371 ms without it and 210 with it, and at most 500 and 332. Commits were slower in the first run too, so that is only a hint.

Waking the shipper for a finish did not shorten the finish measurably.

## Cores against delay

A run now asks for its budget, and a shipper goes by the least of its runs. As an option of each shipper, it had to agree on all hosts, and all runs paid for it. These are single runs on 60 hosts, as above.

| budget; tick, ms | cores | of which shippers | p50; p99, ms |
| --- | --- | --- | --- |
| 25; 12 | 3.00 | 1.41 | 33; 61 |
| 50; 25 | 2.47 | 0.95 | 41; 76 |
| **100; 50** | 2.13, 2.02 | 0.67, 0.62 | 59, 56; 97, 92 |
| 200; 100, while the machine waited much for its host | 2.21 | 0.57 | 104; 260 |

So on 60 hosts the p99 is the tick and 45 to 50 ms, and a budget under the default is not met. The runs are short, and compilers are still at work in them.

## A tick that runs cold

Variants of one build ran side by side in a soak of 30 hosts with TLS, on eight cores. Figures are from `schedstat`, for 24 s from about the 35th second. There were two such runs.

| a shipper's JVM | its thread, us a tick | its compilers, us a tick | CPU since its start, s | resident MiB |
| --- | --- | --- | --- | --- |
| as it was | 540 | 215 | 4.8 | 80 |
| huge pages | 465; 431 | 224; 215 | 4.5; 4.0 | 85 |
| **and AES and GCM optimised after 100 calls, not 2,000** | 416 (second run) | 39 | 4.2 | 86 |
| and ten methods at the roots of a tick too | 406 (second run) | 43 | 4.4 | 87 |
| or all classes of TLS, channels and the tick | 408; 397 | 69; 66 | 5.9; 5.4 | 88 |
| or everything after 100 calls | 352 (first run) | 252 | 6.8 | 93 |
| that with the JVM's usual inlining | 360 (first run) | 632 | 7.6 | 110 |

Huge pages gain 14%, and gained as much in an earlier run with fan-out. A cold tick walks the page tables for each 4 KiB of code, and in a virtual machine each walk is two. The cipher's row mostly moves a cost to the start.
The rows after it would save a further 2 to 15% for 0.2 to 2.6 s at each start, and leave little room under 96 MiB. A shipper that runs for an hour and a half gets that code anyway.
In the earlier run, the first compiler alone took 931 us against 640, since it has no AES instructions. Keeping the optimising one for the cipher alone took 576, and needs a file of directives.

## What stands in the way

The fleet's shippers take 0.38 to 0.47 ms a tick, against a floor of 0.18, and its stores 0.9 to 1.3 cores against 0.16. **The targets are missed.** Both profiles are flat.

- A shipper's first write through the JDK's TLS is a sixth of its tick, and sleeping and waking an eighth. Two questions a second to timekeepers, with the looks for a jump, are about a tenth. The `stat` for new spools is a twentieth.
- Under `soak`, a shipper also polls for its parent, which is 0.1 cores in the fleet. A real one does not.
- Through faults the shippers take three times as much, with either design. That was not profiled. Each restart of a node costs every host a handshake or two.
- On a fleet's store, sockets and TLS are about two fifths. Comparing each history's length with the peers twice a second is a tenth, and telling and hearing positions another.
