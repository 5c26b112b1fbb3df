# The table of keys

## The problem

A prototype kept each key's latest turn in a slot of a flat hash table, and matched a lock at 4.7 ns a receive against the product's 33. It had no earlier turns, no snapshots and no limit on memory.
In the product a key took a slot of 16 bytes in an index, a group of 64, and 128 more at its second turn. A set in the heap listed the keys that were held, for restarts to find, and beyond 65,536 of those, keys went to tracks.

## Options

`measuring/experiments/key-table` finds a row and writes a turn, in batches of 128 with prefetching. The figures are ns of CPU a change, in two runs on a shared and very busy machine. The flat tables were given their final size.

| layout | 128,000 keys that repeat | 2M | 1M new keys | the same in 48 MiB | its page misses a change |
| --- | --- | --- | --- | --- | --- |
| a flat array in the heap, which is the roofline | 25, 28 | 39, 45 | 62, 63 | does not fit | |
| a flat table in scratch | 62, 86 | 92, 91 | 85, 86 | 877, 1,124 | 0.257 |
| **rows of 32 bytes behind the index** | 121, 157 | 167, 228 | 265, 308 | 320, 377 | 0.027 |

The flat table saves 60 to 220 ns a change while it fits in memory. But all of it is touched at random, half of it empty, where rows in the order of their keys' coming go cold together.
So with keys that never repeat it outgrows memory twice as soon, and the misses above were served from memory, not from a disk. An array in front of the scratch would be a second table, and a new key would still have to ask the index.

On the fleet's recording the index is 7% of the keyed matching, and the searches over a quarter. So the rows were chosen, and the prototype's figure is not reached.

One log of earlier turns for all keys was not built. It saves a cache miss at each turn, but an overlap would then read a page for each of its key's turns, where a chunk has 14.

## What changed

- A key takes 32 bytes, and 32 more for its next three turns. With a clause it takes 24 more.
- A change uses the address that the prefetch found, and does not ask the index again.
- An open turn learns of a restart when its key is next used. The set in the heap is gone, with its limit, and a restart no longer moves every held key into tracks.
- Turns go into tracks sorted by holder.

These were not timed one by one, and on the standard load their gain is within this machine's noise.
