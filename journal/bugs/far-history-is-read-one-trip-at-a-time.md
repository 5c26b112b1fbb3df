# A new share, or a checker that is behind, waits for another node once for each history

Seen in measurements of twelve nodes, by a model: heirs of a split took a minute to reach their first step, with [11,000 reads in turn](../thousand-machines.md#why-a-split-does-not-help-at-this-size), and never caught up.

**How it showed.** A recording of the standard load, with 1,200 processes and 500,000 messages a second, was played through one checker on a made-up clock. A read of bytes from before its start cost 20 ms, and 32 could overlap.

| the checker | level after, before the fix | after it |
| --- | --- | --- |
| starts from a snapshot that is 2 s old | not while the load lasted; 70 s | 3.7 s |
| starts from one that is 0.2 s old | the same; 80 s | 1.5 s |
| has missed 0.2 s of pages | the same; 72 s | 1.3 s |
| starts 6 s behind, with 60 MiB and only a second of pages in its node's cache | the same; 81 s | 25 s |
| stalls for 6 s, with as little | the same; 97 s | 35 s, after the load had ended |

**Cause.** Only a long backlog announced its reads. These did not, and each waited for its own round trip: short holes, the slabs that are built again, a cursor's next block, and the last block of each history after a snapshot.
Announcements beyond 32 were dropped. And to say how far behind it was, which it does each second while it is, a checker decoded a block of every history. Meanwhile more pages overflowed, and made new holes.

**Fix.** All those reads are announced, and `Prefetches` queues what it cannot start. The lag is estimated from the places of the blocks.

**Cost.** A checker that starts from a snapshot fetches the last 8 KiB of each live history that its node lacks, even if no watch reads them.

**Still open.** A search that looks behind the cache, and a cursor's first block there, still wait in turn. Twelve real nodes were not measured again.

**Tests.** `FarStoreTest` counts the round trips, and `MirrorTest.prefetchesOverlapUpToALimitAndServeTheirReads` has the queue.
