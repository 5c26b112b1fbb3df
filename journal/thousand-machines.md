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
