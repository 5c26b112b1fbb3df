# Fifty million keys behind a silent process

## The problem

One process raises and lowers a million new keys a second, while another says nothing. Any of those intervals may still match, so all are kept. The verdict came 105 s after the end, and should take 10.

Rows of keys are written in order, and cost one page for 128. But the hash index over them has 1 GiB, five times the checker's cache. So most new keys cost a page read and a page written, about 3 us in all.
Keeping up takes under 1.1 us a key.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| A hash that keeps neighbouring numbers together | It helps counters, and not random ids |
| Sealed generations, each behind a Bloom filter | No merging, but a new key asks every generation's filter, and their false hits add up |
| A young table that is merged into the old one | The same memory and traffic as the next, with a merge to pace and to save |
| **A filter and an inbox for each section of the table** | Chosen. It has no state beyond the table's own pages, so snapshots and forks need nothing new |

A table of 32 MiB or more has two more pages for every 32. ([Later](steady-fleet.md), any table that outgrows its cache got them.) One is a Bloom filter of four bits a slot, which tells most new keys from old ones. The other collects about 200 new entries, which then go to their 32 pages at once.
Those two are used 30 times as often as the rest, so the cache keeps them with no special rule.

The roofline for that layout is 32 pages for 200 keys, and a false hit for 2 to 9% of keys: about 0.2 pages a key. `ScratchTest` counts 0.15 with a table of four times its cache.

A filter cannot forget. So in a large table every addition counts towards the next rebuild, even one that reuses a removed entry's slot.

## What is left

The 10 s are not shown. The one play of `pile` had under one core of a busy machine, and was stopped. Pages then took 35% of the node's CPU, and the four shards' scans of the same events 17%.

The gain ends once a sixteenth of the table outgrows the cache, at about 100 million keys with the default heap. An old key that is not in memory costs a page, as before.
