# Catching up after a late host

## The problem

With [scouts](scouts.md), a late host should cost one more pass over its outage. But on real nodes a pause of 30 s still took 38 s, and with 10,030 processes a racer read nothing for over 10 s after the return.
The nodes' `pace` log and a profile of each phase showed that the pass itself was the smaller part.

The roofline is that pass: for the standard load, 45M messages at about 180 ns of CPU, of which the keyed watch divides over four shards. That is about 3 s on eight idle cores.

All figures are single runs on a shared machine with a load average of 25 to 80 on 32 cores, unless they say otherwise. Effort is the checker's own count, and counts for more than the seconds.

## During the outage

| change | measure | before | after |
| --- | --- | --- | --- |
| A watch without variables that is undecided rests a thousand times longer, until late history grows, a process comes or goes, or a head ends | effort of 300 such watches in `LateHostTest`, where punctual input takes 0.74M | 4.6M | 0.48M |
| That, and its search stops at the first unread point | effort of the standard recording's outage | 103M | 76M |
| A scout looks at a process's latest receives, then tries the usual quick search, and only then a cone | effort in `LateHostTest` until the return | 2.06M | 1.69M |

On real nodes these took the outage from 9M of effort a second to 3.6M. Punctual input takes 5.4M.

## The return

The standard recording, with one process in three late for 17 s. Each row adds to those before it.

| change | effort | decoded from blocks | steps |
| --- | --- | --- | --- |
| before | 191M | not counted | |
| scans filter by flag and bucket, and the slabs are not built ahead of the late history | 244M | 59 MB | 1,130 |
| reading is not held for a watch that has a scout, and walkers have landmarks | 160M | 82 MB | 175 |
| walkers that set out together stay together, and `ALL` is one of them | 178M | 27 MB | 190 |

- **Reading was held.** It waits for a share that is a little behind, to keep it in the slabs. A watch with a scout looked like one at every step. So live history waited for the walk, and the walk waited for the late history.
- **Old keys had no landmarks.** Only the latest two were kept, and both lay ahead of a walker. A search took 280 units of effort where live it takes 120, and now takes 145. Earlier landmarks cost 12 bytes a process for each 4 KiB of slabs.
- **Hearers lay out of order** if the slabs were built before the late history of that time had been read. In `LateHostTest` that doubled a search. Sorting a long pass's hearers four times finer saved 7% more of that walk.
- **A cheap watch ran ahead** in its first turn, and then decoded the whole outage from blocks, 2 KiB at a time. That was not counted as effort, so steps took up to a second. Blocks now shorten a turn.

With 10,030 processes at 1.5M messages a second and one in a hundred late, the return takes 371M of effort, where that stretch takes 770M when punctual.

## What the replay did not show

After all that, real nodes still fell further behind with each second. The replay hands a late host's history over at once, and has no live input meanwhile.

On a node, the returning host's burst crowds other hosts' pages out of the queue. Their histories went into the backlog, which is read in Lamport order, and so waited behind the whole outage.
They then counted as late too. The scouts went on without them, and took their changes out of order. That was 72% of all matching.
Those histories are now read at once, and a scout pauses while others are late during a return.

Two smaller causes came next. Narrow watches ran ahead of the slabs too, and now keep behind them. And a scout tried a proof again at each step while the history that it needed was being read, so it now leaves that match to its watch.

These plays of `measuring/benchmarks/fault.py host-late` had three nodes and the load on four busy cores. Every answer was right in the last two; the first two were judged only by their delays.

| code | rate; outage | outcome |
| --- | --- | --- |
| before these three | 700,000; 25 s | the lag still rose after 13 s |
| the others read at once | the same | not level after 15 s |
| all three | the same | level after 15.2 s, with about 0.7 cores for each racer |
| all three | 150,000; ten minutes | not level after 117 s, though steadily nearer, at a load average of 60 to 150 |

So the limits of 5 s and 60 s are not shown. The one play of the final code at the full rate was behind before its fault, at a load average of 130.

## Wrong guesses

- **`ALL` could go on among the punctual processes.** It was built, and gained nothing: the one process that is not idle was on the late host, and the others all matched.
- **Growing the slabs in full when a host is late** spares a short outage its second reading: 38M of effort against 56M for 3 s. But the heap would stay that large after any hiccup, so it was left out.
- **Counting blocks as effort** made tests of other work fail, since the index counts those bytes already.

## What is left

- Each shard of a keyed watch scans all events for its own. With sixteen shards that is a quarter to a third of the return's CPU.
- A search that reads blocks is still not charged for them.
- An `ALL` watch leaves quiet processes behind the slabs, and reads those from blocks.
