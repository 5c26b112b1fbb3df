# A token for wide watches

**Problem.** An `ALL` watch is one instance, so it cannot be shared out by key, and one checker cannot read
every history of a large run.

| way | what it does |
| --- | --- |
| single | the product's checker, reading every history |
| token | Garg and Chase's, in `measuring/experiments/token`. Each checker reads one shard. The token has three Lamport times for each process. Its holder moves its own processes to their next intervals and scans their receives until nothing changes, then passes it on |
| lane | an [asking lane](spreading.md), which was then the product's way for a spread run. One lane holds the cut, and in rounds asks the shards' indexers to scan for it, side by side |

**Choice: the token is not in the product**, though it reports a match far sooner. At the time the asking lane won, as follows. It
later lost on separate machines to a single checker in a lane of its own, which is what the product now has.

- At 10,000 processes and a 0.2 ms hop, the lane gets through 19 to 56M messages a second, the token 10 to 32M, and a single
  checker 7 to 9M, which is below the live rate. The token scans every receive, on one checker at a time, so beyond
  two shards it gains little, and at 600 and 2,000 processes more shards make it slower.
- The token's delay is 12 to 14 ms against the lane's 151 to 183 (2,000 processes, four shards), and its busiest checker
  and its total use less CPU on a live run. That is a real loss for the lane, made larger by what the token leaves out.
- The token gives no clocks, and knows nothing of `WITHIN`, restarts, gaps, copies or checkpoints. It keeps every receive in
  the heap. The lane runs the same matcher as a single checker, for every kind of watch.

This race has one watch, and hops of at most 1 ms. The token was not tried on separate machines. There a single checker kept up with an `ALL` over
10,030 processes at 6.5M messages a second, and not at 9M: see [load](load.md#release-020-on-many-machines). Beyond that, the token is the design to take up again.

## A lost token

Every token that ever existed is a lower bound on the earliest match, and so is the join of any two. Each checker keeps the
join of all it has seen, and sends that out when no token has come for a while. Only a token with the highest count of hops
that a checker has seen travels on, so duplicates die out. No election or agreement is needed, and a timeout decides no answer.

`measuring/experiments/token/run test` holds it to the product's answers on 1,000 seeded runs with 2 to 16 checkers, 696 of them with
a match. Tokens are reordered, and there are 11,149 losses, duplications and restarts with no state. All agree.

## The race

`measuring/experiments/token/run PROCESSES` at 70ad5d3. Each process talks to 30 others, for 4 simulated seconds, or 2 at 10,000 processes.
As in the standard load, `idle` is down for 10 ms in every 100 and `flushing` for 50, and neither is ever up on all. Both are
checked from a backlog. The planted flag is like `idle` until it matches, and is checked at the live pace. Its delay is from the
shipment that completes the match. **All ways gave the same answers.**

Checkers are threads, and a hop is a delay with no bandwidth limit or system call. Each history has one holder. CPU is the
threads' own, in ns for each message. Cells are the range of three rounds in turn, after one to warm up. The three sizes ran at
once, on 32 cores with a load average of 70 to 270, so **a wall time that differs by less than twofold means little**. The token
with one shard shows what its simpler index is worth.

### 600 processes, 1.5M messages a second

| way | shards | hop, ms | `idle`: M/s | busiest, ns | all, ns | `flushing`: M/s | planted: delay, ms | busiest, ns | all, ns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| single |  |  | 15-38 | 19-38 | 19-38 | 28-52 | 871-1,294 | 196-265 | 196-265 |
| token | 1 |  | 12-34 | 27-46 | 27-46 | 22-44 | 1.5-2.3 | 88-113 | 88-113 |
| token | 2 | 0.2 | 26-54 | 17-18 | 33-35 | 25-60 | 2.3-4.7 | 61-69 | 122-137 |
| token | 4 | 0.2 | 21-24 | 9.9-13 | 37-49 | 60-75 | 5.0-7.5 | 47-48 | 186-192 |
| token | 16 | 0.2 | 9.7-11 | 4.1-4.5 | 56-64 | 85-199 | 18-19 | 17-19 | 257-288 |
| token | 4 | 1 | 18-21 | 8.1-10 | 30-38 | 60-150 | 14 | 34-38 | 136-150 |
| token | 16 | 1 | 3.5-3.9 | 3.5-4.8 | 50-72 | 99-241 | 28-36 | 9.4-10 | 144-156 |
| lane | 2 | 0.2 | 18-25 | 15-18 | 42-45 | 22-28 | 2,242-3,793 | 256-306 | 726-832 |
| lane | 4 | 0.2 | 21-23 | 13-14 | 50-58 | 25-32 | 1,525-2,814 | 215-253 | 734-850 |
| lane | 16 | 0.2 | 22-29 | 13-14 | 51-61 | 30-48 | 1,496-3,621 | 246-318 | 909-1,085 |
| lane | 4 | 1 | 9.9-11 | 9.1-15 | 38-62 | 15-17 | 2,662-5,874 | 155-249 | 511-870 |
| lane | 16 | 1 | 8.4-11 | 14-21 | 61-86 | 14-17 | 3,388-4,473 | 293-359 | 1,065-1,290 |

### 2,000 processes, 5M messages a second

| way | shards | hop, ms | `idle`: M/s | busiest, ns | all, ns | `flushing`: M/s | planted: delay, ms | busiest, ns | all, ns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| single |  |  | 16-30 | 23-34 | 23-34 | 19-40 | 16-398 | 59-87 | 59-87 |
| token | 1 |  | 10-48 | 20-61 | 20-61 | 15-43 | 8.2-14 | 83-115 | 83-115 |
| token | 2 | 0.2 | 44-52 | 16-22 | 28-43 | 31-49 | 8.6-18 | 64-71 | 128-142 |
| token | 4 | 0.2 | 32-39 | 10 | 36-39 | 46-111 | 12-14 | 31-40 | 122-154 |
| token | 16 | 0.2 | 15-18 | 3.3-4.0 | 48-57 | 133-154 | 17-22 | 9.0-10 | 140-152 |
| token | 4 | 1 | 31-38 | 12-13 | 40-46 | 48-125 | 19 | 27-34 | 106-133 |
| token | 16 | 1 | 9.3-10 | 3.2-4.1 | 45-61 | 125-285 | 29-45 | 6.9-7.6 | 104-118 |
| lane | 2 | 0.2 | 23-27 | 20-28 | 43-63 | 16-32 | 161-233 | 72-80 | 168-201 |
| lane | 4 | 0.2 | 30-42 | 10-11 | 46-50 | 46-68 | 151-183 | 43-54 | 203-254 |
| lane | 16 | 0.2 | 41-46 | 9.8-11 | 46-54 | 51-92 | 107-218 | 64-78 | 372-398 |
| lane | 4 | 1 | 15-22 | 11-13 | 47-56 | 20-34 | 194-325 | 41-48 | 180-228 |
| lane | 16 | 1 | 19-35 | 7.9-12 | 39-58 | 30-60 | 202-931 | 39-47 | 242-293 |

### 10,000 processes, 15M messages a second

| way | shards | hop, ms | `idle`: M/s | busiest, ns | all, ns | `flushing`: M/s | planted: delay, ms | busiest, ns | all, ns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| single |  |  | 7.2-9.0 | 104-123 | 104-123 | 3.8-27 | 910-1,959 | 98-108 | 98-108 |
| token | 1 |  | 7.9-9.8 | 98-122 | 98-122 | 11-14 | 422-1,712 | 82-120 | 82-120 |
| token | 2 | 0.2 | 15-20 | 52-59 | 100-110 | 38-54 | 40-672 | 53-65 | 104-128 |
| token | 4 | 0.2 | 9.8-18 | 21-24 | 70-88 | 56-115 | 24-1,042 | 28-33 | 106-120 |
| token | 16 | 0.2 | 17-32 | 3.3-4.9 | 48-67 | 79-374 | 37-429 | 7.4-8.5 | 114-131 |
| token | 4 | 1 | 6.9-18 | 20-28 | 72-109 | 46-71 | 45-1,232 | 30-39 | 111-145 |
| token | 16 | 1 | 9.1-14 | 4.9-6.3 | 68-85 | 94-250 | 87-586 | 7.5-9.8 | 114-147 |
| lane | 2 | 0.2 | 19-35 | 16-25 | 42-59 | 36-58 | 837-1,620 | 65-71 | 146-164 |
| lane | 4 | 0.2 | 19-56 | 9.2-17 | 32-64 | 23-89 | 719-2,416 | 41-56 | 185-240 |
| lane | 16 | 0.2 | 19-46 | 13-19 | 45-70 | 33-129 | 1,013-1,967 | 34-38 | 304-339 |
| lane | 4 | 1 | 15-17 | 15-17 | 54-60 | 31-39 | 1,720-2,554 | 39-53 | 167-228 |
| lane | 16 | 1 | 16-21 | 18-22 | 68-81 | 46-73 | 1,455-2,079 | 34-38 | 342-378 |

## What the race found

- **The proof costs more than the match.** Up to 1,000 processes a detection has every clock, each a search of its own. That
  is most of the product's delay at 600, which is worse than at 2,000, where only the join is given.
- The first race, at 773289a, was far worse for the product. At 10,000 processes a single checker took 490 ns a message on `idle`,
  and a lane 37 s to report the match (one warm-up run each). Moving all the heads up never finished, and kept the chase from
  running. And the proof asked about each process in a round trip of its own. Both were fixed before the race above.
- A wrong guess: that the cone was cleared too often. Letting it grow 16 times as large changed little.
- `flushing` flatters the token: one shard alone can chase it to the end of the run, in a few hops.
