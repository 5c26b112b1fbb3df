# One owner rules out a key

## The problem

The manual's recipe for a partition with no owner is `wanted[$k]@driver AND ALL NOT owns[$k]@worker-* FOR 3s`. A tester, a model, played it with 600 workers, 5,000 keys and 200 moves a second.
The first matches came 23 s late, on 5.5 cores. Three quarters of the samples were in `Decider.retry`: each try of each key hashed, built and judged 601 parts.
A new key was tried a dozen times before its first owner came, and each move cost another try.

## The choice

Any part with no interval left rules the whole instance out. So a pending instance need keep only the process that does so, its **owner**, or else the start from which the next one is sought, its **pivot**.
`Owners` keeps that one point, and follows the key's changes as they come. All parts are built only if a pivot finds no owner, and its process has been seen for as long as `FOR` asks.
An elimination that then runs out of intervals hands the instance back.

| option | outcome |
| --- | --- |
| a count of each key's holders, and the time since which it was 0 | not built: changes come in Lamport order, and a match needs no overlap on the wall clock unless a clause says so. It would have been a second judge of clocks |
| eliminate among those who have ever held the key | not built: they become all workers as the run ages |
| look for an owner only when the instance is next tried | not built: in a backlog a key moves several times between tries, and the present holder's rise is then too late to rule anything out |
| **follow each change of the key** | chosen |

Two things were wrong at first. An owner counted as dead once its history had ended, though the matcher had yet to reach that end. And a dead owner's pivot was its rise, long ago,
so that the end of the run sent each of 5,000 keys through all parts, which took 6 s. The pivot now counts from when the owner was last seen.

## Measurements

Counted effort for each change in `Services.partitions`, with 200 moves a second. The keys come in the first half second.

| workers, keys | the first second, before | after | the next four, before | after |
| --- | --- | --- | --- | --- |
| 60, 500 | 3,486 | 168 | 826 | 164 |
| 600, 500 | 53,531 | 171 | 7,576 | 165 |
| 600, 5,000 | 129,258 | 167 | 7,577 | 165 |
| 600, 10 | 10,140 | 157 | 7,573 | 150 |

`OwnersEffortTest` holds it to ten times the workers, the keys and the age, in a backlog, and at the run's end.

Three real nodes and the load shared eight idle cores, for one play of each row. The tester's machine was busier.

| messages and moves a second | p99 | the nodes' cores |
| --- | --- | --- |
| 300,000 and 200 | 0.72 s | 0.66 |
| 1,500,000 and 1,000 | 0.77 s | 0.94 |

## What is left

- Half a second of that delay was the rule of [outages](outages.md), which gave a shipper so long to find a namesake. That is [no longer waited for](outages.md#no-wait-for-a-raise).
- A watch with a second variable, as in `wanted[$k]@$a`, built all parts at each try until [later](every-form.md). A scout still does for a new key, and each key of a worker that stays down for longer than `FOR`.
- A match, or a vacancy that nearly is one, costs a few tries of all parts.
