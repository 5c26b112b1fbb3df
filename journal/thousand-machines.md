# A thousand machines

**The question.** Do 1,000 hosts, each a machine with its own shipper, clock and TLS links, keep a median delay of 50 ms and a p99 of 200, at 0.02 cores a shipper? And are the answers right while a node and some hosts are lost?

One machine of 32 cores cannot say. It held 300 shippers at 45 and 88 ms, but they shared one clock, a loopback with no delay, and each other's warm kernel. A thousand would take 80 GiB and half of its cores.

**The plan.**

1. Rehearse with 1,000 shippers on ten machines, and with 30 machines of one core that each carry what a host of the large run will. That shows the nodes' side and the hosts' side, for a sixth of the cores.
2. Run once on 1,000 machines: six nodes, one driver, and 993 hosts of one core, with 10,030 processes on real sockets.

**A second question**, for a smaller cluster: how much do three and twelve nodes hold when they share no cores with the load, and what does the loss of a checking machine cost at the peak?
At 15M messages a second the service alone takes ten cores, and twelve nodes of 8 cores do not fit one machine.

## The rehearsal

Six nodes had 8 cores each, in three zones. Ten machines ran 100 shippers each, with 10,030 processes in memory at 1.5M messages a second, under 200 watches. Each figure is one run.

The first run was right, at a p50 of 194 ms and a p99 of 534. A shipper took 0.020 to 0.022 cores, whether it had a machine of one core to itself or not (one of six took 0.029). Its profile was flat: a third was TLS and the write, and nothing else had over a tenth.

**Wrong guess.** The stores looked like the bottleneck, at 0.7 to 0.95 cores each. But that was five threads, and a page was confirmed 9 ms after it came. The one thing that stood out was the timekeeper, which compares each
host's clock with all others each second. It took 14% of the store's own thread, half of that in walking a hash map. It now walks a list. The gain was not timed alone.

**The delay was in the wait for causes**: 108 ms. A watch takes an event once its causes have been read. Lamport time says so only when clocks are close, and seventeen regions' are not. That left rounds: all that had been read is ready once all that it refers to has been.
Among a thousand hosts, some page always refers to another host's *next* tick, so a round took 53 to 97 ms, and an event waited for the rest of one round and the whole of the next.

| option | result |
| --- | --- |
| rounds alone | p50 190 ms, p99 419 |
| **chosen:** also follow the unread history forwards, through the senders' rows, and make ready all that it does not reach | p50 106 ms, p99 299. It takes 1.1 to 2.2 ms a step once compiled, and gave up in 12 steps of 3,300 |
| rounds that overlap | not built. It would save about half a step |
| an exact cut that moves forwards receive by receive | not built. It would replace the rounds, but cost every run about 15 ns a message, on one thread |
| a tick of 20 ms | not tried. It would save about 20 ms, and double the shippers' cost, which is already two thirds of the whole |

The first two rows are of one run, which switched between them every ten seconds. Rounds stay, since they bound the wait when a missing page reaches too much to follow, and cost nothing with few hosts.

A second run lost the first racer's machine: the longest delay was 351 ms, though no plant fell in the second after the loss. Then ten shippers were stopped for 15 s. After their return the checker read nothing for over ten seconds,
while its watches took nine times their usual effort, and every detection was up to 11 s late.

That had a cause of its own, which [is mended](catching-up.md). The same fault then cost at most 1.1 s.

## The run

A cluster of 1,000 machines was refused: 500 was the most to be had. So each host's machine got two shippers and twenty processes. [Scaling](scaling-at-0.4.0.md#a-thousand-hosts) has the figures.

- **One core was too little for twenty processes on sockets.** The tunnel and the kernel took most of it, and some machines were full. So some host was late in about one second of five, and scouts kept setting out.
  At a quarter of the rate, the p99 fell from 969 to 372 ms. The rehearsal, in memory, could not show that.
- **The median does not follow the rate.** At 0.4M its stages were 20 ms in the spool, 11 to the confirmation, 33 for causes, 17 in the search and 19 in the commit. A racer's own thread never rested, since each step pays for every history and wide watch.
- **Hosts that were cut off for 30 s cost far more than ones stopped for 15 s.** On their return one step took 3.9 s, and reading paused. Why is not known. One racer was new, and the other had lost its partner a minute before.
- No plant fell between 2 and 38 s after the node's loss, so that stretch was not measured.
- `verify` had printed nothing after 45 s on the third run, and was stopped.

## Headroom

Every large run starts some seconds behind, on cold JVMs. What followed was measured in four rounds, each on the same machines. Figures are of single runs.

| build | three nodes at 9M, cold: p50 | twelve at 15M, cold | where decode tasks spent their time |
| --- | --- | --- | --- |
| as it was | 11 s | no plant in time (one share) | a quarter to three quarters at the lock of the mirror's cache |
| a cache for each group | 6.2 s | no plant in time (six shares) | three nodes: 47% in opening, reading and closing segments, 16% at the directories' lock. Twelve: 90% waiting for other nodes |
| that, and pages queue for up to 64 KiB a history, not 8 | 1.3 s, and level twice | a third of the plants in time; p50 0.1 to 5 s | |

The last build, warm, was 6 s behind at 9M in the next round, so the gain there is within the spread between runs. Both changes stay, as the second removed a wait that the profile showed, and the third alone let twelve nodes report anything at 15M.

**The trap is the store's layout.** A segment holds under a second of a large run, so a read of one history's last five seconds opens five files, and 10,030 histories need that each. One thread of each holder does it for eleven other nodes.
A checker that reads so gets through 2 to 3M records a second, and one that reads pages through over 15M. Release 0.3.0 held 15M on such nodes, in a run whose checkers presumably never left their pages. So this is a step back.

A checker now [stays on its pages](waiting-pages.md).

## Headroom again

**The question.** Once a checker that is behind stays on its pages, do twelve nodes hold 15M again, and does capacity grow from three nodes to six and twelve?
One machine cannot say: the load and twelve nodes need over a hundred cores, and the slow path was a round trip to another machine.

**The plan.** Five clusters run side by side: three and twelve nodes of 8 cores, and three, six and twelve of 2. Each rate gets new JVMs and empty disks, so every run starts behind.
At the highest rate that holds, a checking machine is destroyed.

**The result.** One round was fetched, at `50af1ecc`, with `--scale 16.67 --transport memory --warm-up 45 --seconds 30 --pairs 0 --clock-tolerance 500 --seed 51`. Each is one run.

| nodes × cores | messages/s | delay p50, p99 |
| --- | --- | --- |
| 3 × 8 | 9M | 15.7 s at p50. The checkers were short of CPU, and read nothing from the stores |
| 12 × 8, spread 6 | 15M | 89 ms, 15.9 s. One share was behind. All 1,202 plants were right and live |
| 3 × 2 | 2.5M | 351, 1,111 ms |
| 6 × 2, spread 3 | 3.5M | 208, 1,600 ms |
| 12 × 2 | 5M | behind |

So twelve nodes nearly hold 15M, and capacity still grows slowly. A second round was lost when the machine that drove it restarted. No machine was destroyed.
The nodes' CPU was not measured, since they listened on 0.0.0.0. So there is no plot of CPU against nodes.

## Capacity against nodes

**The question.** What is the highest rate that three, six and twelve nodes hold, with 8 cores and with 2, and what stops each? Which share falls behind at 15M, and why?
One machine cannot say, for the same reason as before.

**The plan.** The six clusters run side by side, each with three machines for the service. A rate **holds** if every answer is right and live, and the p99 is under the 2 s after which `status` calls a run behind.
Then come profiles just above the limits, 30,000 processes, a run with no `--spread`, and the loss of a checking machine at the highest rate that held.

**The result** is in [Scaling](scaling-at-0.4.0.md#what-a-cluster-holds). Its build is `00b55790` with the change below. Every run is noisy: `/proc/stat` showed up to 5 of a machine's 8 cores stolen, and others lost none.
The six clusters may have stolen from each other. Twelve large nodes were not tried between 9M and 12M with `--spread`.

### A stall of a third of a second

The first round was of `6899fc66`. Its CPU figures were mostly void: `soak` began before the cluster had formed, and so measured one node.

| nodes × cores | messages/s: delay p50, p99 in ms |
| --- | --- |
| 3 × 8 | 6M: 63, 198. 7.5M: 6,228, 8,575 |
| 6 × 8 | 9M: 903, 11,649. 12M: 4,197, 21,149. On the final machines, 9M: 84, 211 |
| 12 × 8 | 12M: 150, 781. 15M: five shares of six fell behind. On the final machines, 12M: one sixth of the plants were unfound at the end |
| 3 × 2 | 2.5M: 2,882, 3,771. 3M: 32,799, 34,282 |
| 6 × 2 and 12 × 2 | behind at 3.5M and 4M, and at 4M and 5M |

**Wrong guess:** that one share has more work, such as the watch over all processes. It was another share in each run.

At 15M, eleven of twelve checkers were reading the stores within half a minute. In 25 s of Flight Recorder on two such nodes, the decoding threads were parked for 52 and 61 s in all, waiting for other nodes. The nodes used only 2.7 and 2.0 cores.
There were two ways in. A holder kept a page for 0.3 s, and a mirror told its checker of a peer's bytes after 0.25 s, even if their pages were on the way.
Either made a hole in thousands of histories, and a read of one took 10 to 35 ms. On small nodes, one step of a checker that had been level took 25 s.

| option | result |
| --- | --- |
| **chosen:** holders keep pages for mirrors for 5 s, within 64 MiB, and a mirror waits as long for the pages that a peer has told of | below. The two halves were not timed alone. Three nodes hold every group, so nothing changes for them |
| fetch a hole of many histories in one request | not built. It would also serve heirs and keepers, and is the next thing to try |

One of six nodes was stopped for 1 s at 6M, on two clusters, with the builds in turn:

| build | that checker's time in reads of the store from then on, s | the run's p99, ms |
| --- | --- | --- |
| before | 18.0; 31.4; 15.9 | another share fell behind; 958; 587 |
| after | 0.6; 0.2; 0 | 367; 2,979; 340 |

**It did not measurably raise capacity.** The builds ran as new, old, new on the same machines, and the last two runs were profiled. Twelve large nodes at 15M had 44, 510 and 155 plants unfound when the measured time ended.
Twelve small ones at 4M did worse with it: 148 and 220 were unfound, while the old build ended with a p99 of 8 s. Their late share had hardly read the stores, and was short of CPU.
The change stays because it removes the cost of a stall.

### What is left

These are shares of Flight Recorder's samples, on checkers that were behind and did not wait for the stores.

| | 3 × 8 at 10.5M, three nodes | 12 × 8 at 15M | 12 × 2 at 4M |
| --- | --- | --- | --- |
| matching | 54-57% | 29% | 34% |
| decoding and transposing | 24-27% | 50% | 34% |
| the store's own thread and its transposer | 6-8% | 8% | 13% |
| the hottest method, `HistoryDecoder.nextReceives` | 4-6% | 11% | 5% |
| cores that the node used | 4.2-4.7 | 3.6 | 1.4 |

- **Three nodes** spend two fifths of their samples in `KeyIndex`, on the accounts, with no hot spot. They leave cores idle, since a step waits for its slowest shard, which takes 72 to 80% of the time of matching.
- **On twelve, the late share is the one with two slow machines.** In the profiled run at 15M, its racers lost 1.1 and 3.4 cores to their hosts, and those of a level share 0.3 and none.
- **On small nodes** the watches without variables take a fifth of the samples, and their flags do not follow the rate. Twelve took 14.1 cores at 2M, and 15.7 at 3.5M.
- **A second trap opens at 400 to 600 MB behind.** The checker then starts to read the stores, presumably because its searches look behind the mirror's cache of 470 MiB. Steps take seconds, the inbox of 85 MiB overflows, and that makes holes again.
  Temporary logging showed overflows on five and three of the twelve nodes, in the two runs at 15M.

### Why a split does not help at this size

At 10.5M with no `--spread`, the run was split about 15 s after its load began, so the rule for splitting did its part. Five heirs' logs were read. Each took 45 to 65 s to reach its first step, with about 11,000 reads of the store.
That is one for each history, and their times add up to about the whole wait, so they seem to be made one after another. The heirs were then 2 GB behind, and read 1 to 6M records a second from other nodes, while 12M came.
A run that was not split at all was not seen again.
