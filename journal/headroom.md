# Headroom, with one way of reading

## The question

At 0.5.0 three nodes of 8 cores held 9M messages a second, six 12M and twelve 15M, and at 22M twelve collapsed. History is now
[read in one way](one-way-in.md), and [encoded beside the shards](no-barrier.md). What do three, six and twelve nodes hold now? And what bounds a
spread run: the encoding that every node repeats, the stores, or matching? That decides whether the stores should encode.

One machine cannot say, since twelve nodes need 96 cores and their service 20 more. The smallest cluster that answers it has twelve machines of 8 cores for the nodes,
and four for the service. The runs of three and six nodes share them, side by side.

The first runs showed idle cores and costly steps. The same question is asked again of the build that followed, on the same cluster.

## The runs

Each row is **one run** of `take-part.py` with `--transport memory --scale 16.67 --seconds 30 --seed 5311 --pairs 0 --clock-tolerance 500`, after 40 or 45 s of warm-up. The machines were virtual, with TLS and a round trip of 2 to 4 ms.
They took three clusters, so the builds did not have the same machines. Some lost up to a third of their cores to their hosts. Most runs had their stacks sampled for 15 s.

| nodes | messages a second | build | cores of the nodes | delay in ms at 50 and 99% | answers |
| --- | --- | --- | --- | --- | --- |
| 3 | 12M | `cecf1d87` | 11.8 | 5,373; 6,427 | right |
| | | `dd6cdd60` | 10.9 | 2,683; 3,595 | right |
| 6, `--spread 3` | 15M | `cecf1d87` | 20, and two nodes checked nothing | 5,242; 49,857, and 495 had not come | unchecked: stopped after 170 s |
| | | `cecf1d87` | 26.3 | 10,400; 20,393 | right |
| | | `dd6cdd60` | 23.8 | 991; 3,305 | right |
| 12, `--spread 6` | 22M | `cecf1d87` | | 745 of 1,202 had not come | unchecked: cut off |
| | | `dd6cdd60` | 50.7 | 474; 9,269 | right |
| 12, no `--spread` | 15M | `dd6cdd60` | 17.6. It was not split, and three nodes checked it | 312; 1,131 | right |

A mistake lost two more runs of the first cluster: machines with no part in one soak joined its meeting. `take-part.py` now turns them away.

## What bounds them

These are shares of one node's samples.

| | three nodes at 12M: before; after | a node of a spread run: six at 15M, before; twelve at 22M, after |
| --- | --- | --- |
| shards | 43; 61% | 25; 32% |
| decoding and encoding | 24; 20% | 21; 25% |
| transposing, and listing rows | 8; 6% | 12; 12% |
| reports of progress | 4; under 2% | 3; 9% |
| its pool's threads were busy for | 37; 42% of the time | 28; 31% |
| the checker's own thread | 67; 69% | 52; 80% |

1. **Cores still idle.** A node that is behind uses 4.2 to 4.7 of its 8, and the kernel and tunnel about one more. The target is 90%.
   On twelve nodes a third of the checker's own thread is work that it does alone: taking pages' pieces, beginning and ending a pass, and reports of progress.
2. **The stores should not encode.** That is a fifth to a quarter of a spread node's work, so it could gain 1.3 times at most, and the idle cores could gain 1.5.
3. **A share reads every change to skip those of other shares.** On twelve nodes that is a fifth of its matching.
4. **A report of progress worked out the run's gaps again after every step**, over all processes. That was 6 to 20% of the checker's own thread on twelve nodes. It is now once a report, which was not timed alone.
5. **Spreading buys little.** One share held 15M better than three did on other machines, for half of the cores.

## The release

Are the answers right when twelve nodes fail at the highest rate that they hold? And what do three, six and twelve nodes of the release hold, with no `--spread`? That takes the same cluster.

[The manual](../docs/scaling.md#10030-processes) has its runs. They were worse than those above, so five clusters of three nodes each ran 9M with two builds, in alternating order.

| build | delay p99, ms | cores |
| --- | --- | --- |
| `21490f1a` | 1,349; 1,657; 1,448; 853; 1,790 | 9.3; 10.8; 10.1; 9.5; 8.7 |
| `200fd208` | 8,846; 938; 405; 2,078; 985 | 11.5; 11.9; 8.9; 10.8; 13.6 |

The ranges overlap, so most of the difference from the earlier table is the machines. But the later build took more cores in four of five, mostly since a third node had stepped in, and **a regression at the start of a large run is not ruled out.**
A rule that made walkers wait for a rereading was [removed afterwards](following-a-rereading.md#on-separate-machines), and these runs were not repeated.

A first try at faults on twelve nodes had `21490f1a`, 12M and `--retain 30`. It was 30 s behind before its first fault, filled disks of 8 GiB, and was not judged. At 9M the release's answers were right through a kill, a pause and a wipe of a racer.
The first two delayed a detection by at most 1.6 s. After the wipe the delay grew to 13 s by the run's end. Twelve nodes have not been judged through a loss of power or of a zone.
