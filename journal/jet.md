# The race against Hazelcast Jet

## The question

A user who wants only `lock[$k]@$a AND lock[$k]@$b` could put vector clocks on the messages, and match in a stream processor. Our goal is twice its messages for each core.

## The job

We made it as fast as we could, and gave it every advantage that keeps its answers right on this load.

- A clock has only the 60 processes that lock, not all 600. That is 240 bytes on every message, against our 16.
- The job sees only the 100,000 changes a second, in one batch for each 10 ms, through a map's event journal with one backup. It takes an exactly-once snapshot every 30 s, as a checker does.
- Changes come in a causal order, with their interval numbers. A real job would have to restore that order between hosts.
- An interval is dropped once every holder has heard of its end, so a late holder loses no match.
- **The application's cost of carrying and merging the clocks is not counted.** Nor is our probe's. The clocks are worked out from a recording beforehand.

Jet keeps everything in memory, on two members. Cutwatch syncs three copies to disk, checks on two nodes at once, and reads all 1.5 million receives a second, so that any later watch can be answered.

## Settings

Three runs each on 32 idle cores, the six side by side. The window is 30 s, after 40 s of warm-up. All gave the 1,200 matches.

| setting | members, cores | feeder | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| idle threads sleep 0.5 ms | 0.57-0.64 | 0.11-0.13 | 8-9 | 20-24 |
| **2 ms**, which the race uses | 0.48-0.56 | 0.12-0.14 | 9-10 | 22-23 |
| 5 ms | 0.49-0.53 | 0.12-0.14 | 11 | 21-24 |
| 10 ms | 0.48-0.52 | 0.12-0.15 | 13-14 | 25-31 |
| 5 ms, and a batch for each 20 ms | 0.42-0.48 | 0.12-0.13 | 16-17 | 31-32 |
| keys in three groups, not one | 0.74-0.78 | 0.12-0.14 | 9 | 20-21 |

Each member has one cooperative thread and one for input and output, the cluster has three partitions, and metrics are off.
We had expected the idle threads' polling to be most of the cost. Past 2 ms it is not: the cost follows the number of batches.
