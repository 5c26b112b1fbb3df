# One row for a key

**Problem.** The keyed matchers were two thirds of the fleet's shards, at over 1,000 ns a change without their questions. A key with readers had a slot and a group for each flag, a log's header and its chunk: over 450 bytes in six places.
The fleet's keys did not fit the cache of scratch pages. On a live racer, the collector took another 40 ns a message.

**Result.** The shards take a sixth less in the fleet, a fifth less in `quorums`, 5% less on `big`, and about the same on the standard load. The scratch that goes to disk fell by two thirds.
The aim was near the prototype's cost, and that is missed about threefold: on the standard load its keys take 12, and these about 40. The code is about 120 lines longer, and not shorter.

Figures are ns for each message unless named.

## The layout

- A key has **one row** for all the flags whose holders are compared, up to four. One lookup finds them all.
- **Readers are turns.** A turn has a bit that says whether it followed all earlier ones, and takes one word whether it did or not. A newcomer asks back to the last such turn, or to a writer's start that covers them.
- A semaphore keeps only its open holds apart. Those that have ended are turns too. So one structure stores intervals, enters them in tracks and is collected, where there were two.
- A batch's addresses are turned into places in memory once, and its loops use arrays. A node's JVM has no profiles of types, so each `List.get` or lambda there was a call through a table.
- The collector leaves a space alone until the floor has passed its last rise. It used to copy every key of the last retention, and add it to the index again, just before it died.

## What each change gained

Time of the shards in a replay on one thread, with warm-up: the median of six runs, and their range. The five builds ran at once on each recording, fifteen replays in all, on 32 cores of AMD EPYC that ran nothing else.
So all are slower than a replay alone. Every run gave the recorded answers. The fleet is one step a tick.

| after | the fleet | `big` | standard | `quorums` |
| --- | --- | --- | --- | --- |
| before, `ae197fc8` | 352 (334-372) | 249 (239-274) | 147 (137-157) | 1,486 (1,308-1,602) |
| one row, and readers as turns | 312 (305-343) | 252 (238-255) | 151 (137-159) | 1,294 (1,204-1,435) |
| batches in arrays, and pairs (see below) | 297 (287-332) | 233 (217-237) | 139 (130-156) | 1,229 (1,147-1,264) |
| semaphores' holds as turns | 292 (287-311) | 230 (215-243) | 140 (121-156) | 1,204 (1,163-1,244) |
| **without pairs, as it stands** | **297** (279-313) | **236** (220-255) | **141** (126-156) | **1,171** (1,074-1,251) |

The whole thread went from 538 to 489 in the fleet, and from 489 to 488 on `big`, where the gain is lost in the noise. The fleet's scratch on disk went from 199 MiB to 65. What the thread allocates did not change.

A replay has no retention. So these are from sampled stacks of both racers, for 30 s of `soak --shape fleet --shippers 6 --nodes 3 --retain 20`, once each, on eight cores. "After" is before the semaphores' change, and has others' changes too. Its decoding was 12% slower, so the machine was.

| | before | after |
| --- | --- | --- |
| taking changes, with their questions | 216; 210 | 172; 156 |
| the collector | 42; 40 | 19; 17 |
| of all that, and the rest: scratch pages that were on disk | 59; 58 | 28; 23 |

In a spread run, a share read every change's event to find its key. A page's list now has the key's whole route, so it reads only its own. For one share of six on `big`'s two lock watches,
the shards took 34 and 39 against 38 and 39, in two runs each on a busy machine: a tenth at most. Other shares' changes also no longer count towards the limit at which a share falls back on scans, which no replay reaches.

## What lost

| tried | result |
| --- | --- |
| [**Pairs.**](../measuring/experiments/batches/paired-flags.patch) Whoever follows all readers since a writer need not ask about that writer, and the other way round | Under 2%, and the same effort. The question that it spares was mostly answered by a landmark or an earlier answer. It also had a bug, found by reading: a third flag could set the mark |
| Real lookups while loading ahead, which give a new key its row at once | In three runs on a busy machine, the fleet 250-289 against 270-300, and `big` 204-229 against 208-220, together with pairs. Replaced by the loops in arrays |
| Batches of 48 changes in place of 128 | 119 against 119, for the two watches on `big`'s locks |

These were not built:

| option | why not |
| --- | --- |
| Rows in the hash table's slots | Finding the slots is now about 12 of the fleet's 170. Tracks point to groups, which would move with every rebuild, and [keys that never repeat](key-table.md) would fill memory twice as soon |
| One chain of turns for all flags | It saves the same question as pairs, and a process that holds two flags at once needs a special case |
| Changes as rows of words | [It has lost before](what-matching-costs.md#what-lost). With five steps a tick, the objects' cache misses are about 11 |
| One index for watches that are not kin | It would save up to 40 on `big`, and little in the fleet. Each watch has its own floor, place in the changes and scout, and a flag's turns are valid only beside its rivals |

**Wrong guesses.** Fewer calls and fewer instructions were expected to give as much as the layout. They gave a third of that in the fleet. What counted was the lines that no loop had loaded ahead, and the pages that were on disk.

**A bug.** A writer was made to ask about all active tracks, and no longer just four. For a rival flag whose tracks are on no such list, that limit had been what ended the loop. `ManyWatchesTest` found the hang.

## What stands in the way

These are the keyed watches in a replay of the fleet with five steps a tick, from sampled stacks. They have 0.15 changes a message.

| | |
| --- | --- |
| whether a holder follows the last: three or four misses that depend on each other | 34 |
| loading slots, rows and notes ahead | 31 |
| taking changes from the pages, and sorting those that are ready | 27 |
| new keys: adding them, and finding those that the batch itself added | 20 |
| a semaphore's chains | 9 |
| all else for a change, of which nothing is over 6 | 47 |

A narrow match still takes about 0.9 ms. A quarter of that is asking a pool's 676 members about a process, the first time that it is in a match.
