# The clocks of a wide cut

## The problem

A match of `ALL` over 600 processes has 600 clocks of 600 entries. Each came from its own cone, and all the cones read nearly the same receives.
Once [committing and serving](commits.md#wide-cuts) such a match was cheap, this was most of its delay. The target is 100 ms.

## The choice

For cuts of 7 to 1,000 processes, `ClockSweep` goes back through Lamport time once. Each start is a bit. A receive passes its process's bits
to the sender, which gets them at the time of the send; the first arrival at a member is that start's entry. The clocks are arrays, not maps.

A plain sweep would go to the beginning of the run for one entry that is old or 0. So it has a cone's shortcuts:

| case | what ends the search |
| --- | --- |
| the starts are far apart | a start with all its entries is carried no further, and what lies between is skipped |
| a member fell silent | whoever heard its last word is a witness |
| groups never talk, or a member was paused | a process whose receives pass on nothing for a while goes to its summary |
| history is missing | each start notes the latest missing record behind it. An entry that this could move becomes a bound, as with a cone |

Cones remain for `vector` stamps, and for a sweep with over 131,072 messages between receive and send. A tainted start has only bounds, as before.

## Measurements

All are from a shared machine of 32 cores, at a load average of 140 to 170. The 600 processes talk at random.

The checker alone, in ms of its thread's CPU for the whole match, as the range of rounds 5 to 8 in one JVM. Both ways gave the same clocks.

| messages among the starts | cones | sweep |
| --- | --- | --- |
| none | 350-694 | 34-43 |
| 30,000 | 376-457 | 49-56; 17-30 after 125 rounds |
| 1,500,000 | 411-468 | 239-327 |

`measuring/benchmarks/wide-cuts`, with 30,000 messages among the starts, on three nodes: ms from the last raise to a subscriber, over the last 10 of 20
matches. The runs alternated. The CPU is that of the checker's threads on all nodes, and includes reading the run.

| | median | longest | first match | CPU, s |
| --- | --- | --- | --- | --- |
| cones | 802, 599 | 1,433, 814 | 2,248, 1,037 | 15.9, 19.7 |
| sweep | 294, 136 | 503, 203 | 602, 1,172 | 6.9, 5.6 |

A later run of the sweep with 40 matches, at a load average of 75 to 135, had a median of 131 ms over the last 20. Its last 8 took 84 to 120.

On a quiet machine of 8 cores the same benchmark had medians of 68, 71 and 71 ms, and none above 83. The first match took 258 to 299 ms. With 600,000 messages among the starts, the first took
468 and 563 ms, and later ones 219 to 350.

## In batches of single words

In the fleet, a sixth of the matches have 30 to 46 processes. Their clocks took 10 ms each, and five to twelve turns. Counting showed no long tail to cut off: a sweep takes 70,000 to 240,000 steps,
reaches all 2,000 processes, and has half its entries after a third of them. So a step had to cost less than its 130 ns.

- A message carries one word of bits, and lies in the queue itself. A cut of over 64 sends several. That removed the table of messages, and its copies.
- The queue gives out 32 items of one time and kind at once. A loop with no branch picks those that bring new bits, and the rows of 32 processes are loaded together.
- Only a message that lagged is looked up among those already sent. Each arrival used to clear eight words for that.

| one replay of 88M messages for each build, on three busy cores | before | after |
| --- | --- | --- |
| samples of 1 ms in the sweep | 2,506 | 1,123 |
| in the encoder, which did not change | 6,187 | 6,005 |

Most such proofs now fit in one turn. The three steps were not timed apart. Two thirds of the rest is reading the rows.
Meeting half way, from each member's events forwards, was not built: the backward half alone touches nine in ten processes, so it would read as many rows, and then as many of hearers.

## What is left

- **A node's first wide match misses 100 ms**, and for most users it is the only one. About 100 ms of it is the checker, whose code is not compiled yet. The rest is the ledger and the client, which are as cold.
- The sweep reads every receive among starts that are close enough to overlap. Starts that are spread over a second at full load gain less than half.
- Tried and dropped: numbering the bits by time, so that only the words of the starts under way are touched, with each member's last position remembered. With 600,000 messages, warm sweeps took
  96 to 134 ms against 118 to 156. With 30,000 they gained nothing, and the first took 100 and 110 ms against 81 and 71.
- Not tried: decoding a slice of time for all processes and sorting it. That would overlap more cache misses, but read processes that no bit has reached.
