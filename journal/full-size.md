# Full size

## The questions

So far 75 shippers shared a machine, and so its clock, its kernel and the moment of its ticks. What are the fleet's delay and cost when each of its 300 hosts is a machine of its own?
And do 1,000 hosts hold a p99 of 200 ms, at 0.007 cores a shipper?

The first takes six machines of 4 cores for the nodes, and 300 for the hosts. Those have two cores, since [one was too little](thousand-machines.md#the-run) for a service and its tunnel. The second takes as many machines as can be had.

## The fleet

This is **one run** of `1c2fa7ae`, with `--shape fleet --retain 60 --warm-up 50 --seconds 60 --seed 5341 --pairs 0 --clock-tolerance 500`, three zones, TLS and a round trip of 3 ms. **All 1,418 plants came, and every answer was right.**

| what | measured | the limit | target |
| --- | --- | --- | --- |
| the nodes' cores | 5.2: 1.75 for each racer, and 0.3 to 0.5 for the others | 0.6 | 3 |
| the shippers' cores | 2.5, or 0.008 each | 1.1 | 2 |
| delay in ms at 50, 99 and 100% | 249; 1,578; 2,214 | 60 | p99 100 |
| traffic | 0.23 | 0.16 | 0.2 |
| the largest node; shipper | 1.65 GiB; 89 MiB | | 1.5; 96 |

| stage | spool | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- |
| ms at 50 and 99% | 26; 410 | 5; 40 | 147; 1,415 | 13; 123 | 12; 140 |

| machines, in % of their cores | computing | in the kernel | stolen | idle |
| --- | --- | --- | --- | --- |
| the racers | 13; 20 | 12; 10 | 47; 0 | 25; 67 |
| the other nodes | 6 to 9 | 11 to 13 | 9 to 37 | 43 to 69 |

Those rows are of 40 s near the run's end, which may include time after the load.

**The delay is in the wait for causes.** That stage has both the checker's own backlog and the slowest of 300 hosts, and this run does not tell them apart. One racer lost half of its cores to its host, and was not replaced.
The median host lost 8%, a tenth of them over 27%, and the worst 45%. The [tolerance](where-the-time-goes.md#with-leading-halves) adds half a second to the leases' matches.

## A thousand hosts

Before hundreds of machines are taken, twenty play all thousand hosts, to show whether the nodes hold that many.

With `21490f1a`, six of them were nodes and fourteen had 72 shippers each. Every answer was right, at a p99 of 2.4 s, but the hosts' machines had almost no idle time, and a shipper took 0.012 cores.

On 340 machines, [the p99 was 0.5 s](../docs/scaling.md#a-thousand-hosts), against 1.0 s at 0.4.0, and a shipper took under a third of the CPU. That is one run. No more machines were asked for.

| stage | spool | wire | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- | --- |
| ms at 99% | 50 | 21 | 45 | 138 | 71 | 95 |

No stage makes the tail by itself. Eleven of twelve periods of 5 s had no delay over 0.29 s, and one had 0.8 s.
