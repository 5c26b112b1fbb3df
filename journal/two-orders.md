# Tokens that are read out of step

**Problem.** The fencing recipe has two orders: `accepted[$k,$x,$i]@$a AND accepted[$k,$y,$j]@$b AND $x < $y AND $i > $j`. With 10,000 writes a second on three keys,
release 0.5.0 kept up for ten seconds and then fell behind for good.

The profile pointed at [skips](key-parts.md), and the first guess was that they overwrote each other. They did not. Stores that never talk have unrelated Lamport clocks, so
whatever is read at once is taken out of step. A newcomer then meets entries that are too new, which fail one order, and entries that are too old, which fail the other, by turns.
No stretch has one reason, so none is skipped. The more is read at once, the further that goes, and so being behind made the checker slower.

**Choice.** Once a search has made eight visits, it also builds `Extremes`: a crit-bit tree of the family by its first ordered part, with the range of each ordered part below every node.
In a correct program, one path through it shows that no entry meets both limits. If one may, the search goes on as before. A family that is read in step never gets a tree.

Counted effort for each write, in one process, with 20 stores and three keys:

| read at once | before | after |
| --- | --- | --- |
| 20 ms | 150 | 120 |
| 1 s | 2,663, and 4,776 in the next two seconds | 150 |
| 10 s, of 600 stores | not run | 175 |

On three nodes, beside 290,000 messages a second and all on eight cores, one run of 30 s had a p99 of 0.07 s, and the nodes took 0.67 cores.

## Not chosen

- **The greatest value so far of each part,** as the first has. It needs entries in order, which is just what fails.
- **Taking changes by the wall clock.** A late host would bring the same disorder back. These two were [added later](hard-loads.md#fencing-and-replicas), and leave the tree to such times.
- **Finding the matches in the tree too.** It knows nothing of time, so it would list the many entries that ended too early.

## Limits

A write costs the logarithm of its family's tokens. Where some entry does meet both limits, the search is as slow as it was.
