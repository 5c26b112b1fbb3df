# Searching from both ends

**Problem.** The commonest question is whether a key's new holder follows the last one's end. The checker guessed a chain of one or two hops, as the
standard load makes them, and otherwise searched the whole past of the start. With hand-offs of four to eight queued hops every guess failed: detections came
30 to 90 s late. This replaces the guess of [completing-clocks](completing-clocks.md).

The figures are from the replays of [windows](windows.md), in nanoseconds of CPU a record for the whole checker.

## Options

| option | result |
| --- | --- |
| Deeper guesses | Not built: any depth has a load that defeats it |
| One sweep that carries all open questions as bits | Not built for hand-offs. Its cost follows all records between the oldest end and the newest start, and a key may rest for a minute. It does give [the clocks of a wide cut](wide-cuts.md), whose starts lie close together |
| Landmarks that all processes have heard of | Estimated only. It answers for old ends, where an earlier answer about the same two processes mostly does too |
| **Forwards from the end and backwards from the start, until they meet** | Chosen. Two random sets among *n* processes meet at about √*n* each, whatever the chain's length or its waits |

Each side takes the point with the most time left to the far end. On `queued`, the checker takes 250 to 300 ns, and a search four turns or fewer.
[Landmarks](landmarks.md) were built later, and [cold-ticks](cold-ticks.md#against-a-search-in-place) has the race against a search of the stored bytes.

It gives up after 24 + √*n* turns, and the cone then decides. So it changes no answer, which `CausalityTest` holds against whole vector clocks.

## What else it took

| shape | trouble | change | result |
| --- | --- | --- | --- |
| `brokered` | a hub's history is so dense that a search stays in it | summaries of hubs | little, alone |
| | | a point is dropped if a better one on its process is known | 505 to 340-390 ns; a shipment's p99 from 26 ms to 7-11 |
| `buggy` | a **no** and a proof's clock entries searched the whole cone | both are worked out from both ends too | counted effort from 26 to 11 a record |
| `quorums` | each reader was joined with every other reader | a rise that follows the last holder of a flag it must overlap starts no join | 3.7 ms for each tick of 6; still the costliest shape |

**What failed.** Lowering the rank of a history that the search goes on in, at every turn, hurt at 10,030 processes: going on is far cheaper than starting on another.
It now keeps its rank while it brings new processes.

The walk for a clock's entry visited up to 1,000 events even where no message passed between them, so the audit's flood of a million detections took about four minutes. It now gives up
when it has cost more than the search. The flood's benchmark then took 41 to 61 s, against the previous engine's 27 to 32. What is left is mostly asking the ledger, under one lock, whether a match is committed.

**A doubt.** On the small runs of `EffortTest`, turning this search off halves the *counted* effort (685 to 345 a hand-off at four hops). The two count different things, and they were not timed against each other there.
