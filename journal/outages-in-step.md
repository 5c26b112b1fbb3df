# Going through an outage in step

**Problem.** After all nodes had been dead for 60 s, [one long run](two-hours.md) stayed two minutes late for eleven minutes. Another, on sockets, was level after about 75 s, twice.
The roofline is one pass over 90M messages, which takes 7 s at the 15M records a second that a checker does on a backlog.

The `pace` log showed the index reading 15 to 18M records a second while the watches did next to nothing. They then went through the outage behind it, in several groups, and decoded 600 MB again for an outage of 250.

## Three causes

1. **A shipper sent each history 8 KiB a turn.** The busiest history of the standard load has a tenth of all bytes, and 127 times the median. So it came last, and nothing is ready without it.
2. **A swamped checker left a history once its due bytes ended,** even if the rest was in [pages that waited](waiting-pages.md) for the backlog. The others were then read to their ends with no event ready.
3. **Rebuilt slabs never met the index's.** After a start from a snapshot they soon overtake the index. Their passes were then short, so the span grew to 50 times its size, and the index's slabs never held four of those. All of the backlog was decoded twice.

Now each history sends the same fraction of its backlog in a turn. A swamped checker fetches a history's queued bytes too once it has heard of them, until only a pass of due bytes is left.
Past the index a span stays as it is, and the index keeps eight passes in place of four, which is about 10 MB more on the standard load.

## Measured

`measuring/benchmarks/fault.py`, with the three plays side by side on one machine of 32 cores, and the builds in turn. The figures are seconds until level. Every answer was right.

| play | cores | `6899fc66` | after |
| --- | --- | --- | --- |
| `cluster-late 60 --then 45 --warm-up 10 --shippers 1 --retain 300` | 12 | 31.5, 29.0, 33.4 | 12.3, 12.3, 15.0 |
| `hosts-late 60 --then 35 --warm-up 20 --shippers 1` | 10 | 28.9, over 33, 21.3 | 7.6, 8.5, 8.9 |
| `host-late 30 --then 35` | 10 | 9.2, 8.2, 8.4 | 10.3, 7.6, 8.8 |

In the first, the first detection comes 4 to 7 s after the nodes' start.

For each change by itself, one checker replayed a recording with an outage of 25 s and a model of the shipper. Each cell is one run, in MB decoded again.

| changes | the checker is restored | only the host was late |
| --- | --- | --- |
| none | 209 | 238 |
| 2 | 126 | 181 |
| 2 and a first form of 3 | 12 | 323 |
| all three | 8 | 2 |

So the shipper's order matters to a warm checker, which is faster than the busiest history came.

## What failed

- **Ending the rebuilding as soon as it has passed the index** did as well on real nodes, but took `LateHostTest` to 2.7 times the punctual effort.
- **More of the index's slabs alone** gained nothing, since the span outgrew them.
- **Letting the last four passes go out of step** had `AfterAnOutageTest` decode 5.8 MB again, of 15. With one pass it is none, and it was 19.

## What is left

- The eleven minutes were not reproduced. The plays above are of young runs with no bases. On four crowded cores the old build was not level after 98 s.
- In a profile of the old build's catch-up at minute 32 of a long run, making a base had 39% of one node's Java samples, and matching 30%. A base does not wait for the node's checker to be level.
- One late host gained nothing. The others' history has to be decoded again, and the `ALL` watches end a second or two after the keyed ones.
- Hosts that come back a second apart count as late, and their outage is read twice.
- **A starved service was not explained.** Two recordings of 150 processes on sockets, one on two cores, replay at the usual effort of 4 or 5 a record.
  The nodes that shared those two cores were up to 90 s late, on 0.1 to 0.3 cores each. The starved start of a recording in memory took 20 to 25 a record, and its profile is led by searches from both ends.
