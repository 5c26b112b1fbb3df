# One chain cover, which follows the permit

## The problem

A tester, a model, played a correct pool of 200 permits, all in use, under `AT LEAST 201 permit[$k]@*`. It fell over 41 s behind on 4.1 cores, with `Sweep.search` in 44% of the samples and `ChainCover.add` in 29%.
[Permits that pass from process to process](passed-permits.md) had the same trouble from about 50.

There were two covers, one for holders and one for `HOLDS`, each woven into its own table. Both had three faults:

- Each rise went through all chains, though only those whose last hold has ended can take it.
- A newcomer took any end that it had heard of. Amid other messages that is mostly another's due, so nearly every rise in flight needed an augmenting path.
- Paths were sought among the holds that began last. The holds that matter ended last, and may have begun long before. One failed search is a chain too many, and then every rise gets a sweep.

## The choice

A cover is a matching of ends with starts, and needs no hold's identity. So there is one `ChainCover` for both tables. For each key it keeps the free ends, and for all keys a ring of the latest links.
A table tells it when a hold ends, and how many are open. Only a death makes it look at those.

It first guesses whose place the newcomer took. It follows the last receive back, for up to six hops, to a process that had let go just before it sent. The guess is then asked like any other question, so it can cost only time.

Counted effort for each change of a pool of 200 that a server hands out among 600 processes, in four successive half seconds, with 300,000 other messages a second:

| step | 5,000 turns a second | 25,000 |
| --- | --- | --- |
| free ends, and the latest links first | 243, 218, 191, 112 | 614, 1,695, 1,627, 675 |
| and with no room, quick paths before any full question | 233, 183, 162, 112 | 556, 1,582, 1,485, 578 |
| in place of that, the latest end that the look back reaches | 259, 216, 199, 112 | 843, 906, 1,133, 649 |
| both | 241, 175, 170, 112 | 757, 827, 1,001, 594 |
| both, and a look back of four times the length (dropped) | 304, 176, 172, 112 | 774, 828, 1,004, 595 |
| **both, and the guess** | 208, 97, 113, 96 | 166, 137, 136, 137 |

The old cover, with a fifth of those messages, took 395, 300, 1,614 and 3,043 in its first four quarter seconds.

Counted effort in all, in millions, for the permits of `PermitsEffortTest`, which pass from holder to holder by way of a third process:

| permits | before | without the guess | with it | with it, `HOLDS` |
| --- | --- | --- | --- | --- |
| 10 | 0.29 | 0.29 | 0.14 | 0.14 |
| 30 | 10.3 | 6.0 | 0.55 | 0.47 |
| 50 | 156 | 75 | 1.2 | 0.93 |
| 80 | stopped | stopped | 7.2 | 1.7 |
| 200 | | | 80 | 9.6 |

I had expected the order of the search to be the cure. It was enough for a server's permits, but the guess is what made the cost flat.

## The match itself

An overrun pool asked about each pair of its 201 holders twice, once for the antichain and once for a match that might precede it, and every answer was a costly no.
Both now ask one cone of all the starts. A sweep also leaves out the processes that never raised the key. Together that took the effort for each change of such a key from 24,400 to 6,200.

## On real nodes

Three nodes and the load shared eight idle cores, for one play of each row. The tester's machine was busier. The delay is that of a pool that is overrun once a second.

| messages and turns a second | state | p99 | the nodes' cores |
| --- | --- | --- | --- |
| 300,000 and 5,000 | free ends alone | 0.71 s | 1.23 |
| | and one cone for a match | 0.20 s | 0.77 |
| | the same, with `HOLDS` | 0.21 s | 0.71 |
| 1,500,000 and 25,000 | and the guess | 0.37 s | 1.30 |

## A hung holder

A process that hangs with 1,000 locks makes each later turn a detection, and the same tester saw that 35 s late. Nothing in it grows: a change costs 2,100 to 2,300 of effort, nearly all of which is the fixed charge for a detection.
`HungHolderEffortTest` holds that to ten times the clients, the locks and the age. I changed nothing for it. On eight idle cores, beside the [barriers](barriers.md), one play found all 190,633 with a p99 of 1.01 s, on 4.1 cores.

## What is left

- Without `HOLDS`, a process that gets two permits shows one interval, so the guess loses the second. With 200 permits among 600 processes that is common, and a turn costs eight times as much.
- `PrefixCover` is still a third cover. It is 88 lines, keeps nothing between sweeps, and takes intervals in the wall clock's order, which the others cannot.
- `PairSweep` repeated `Sweep` until [the two were merged](every-form.md#one-sweep).
- The cover, with its tables, is about 200 lines longer than the two that it replaces.
