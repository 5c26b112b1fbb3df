# A checker that falls behind on over three nodes may not catch up

Seen in measurements of twelve small nodes, which [shards](../shards.md#small-nodes) has with what was tried. **The repeated fetch is mended. Those measurements have not been repeated,**
so it is not known whether twelve small nodes now catch up.

**Cause.** A node kept the bytes that belong on other nodes only in its `Mirror`'s cache, from which the live pages drove them out. Once a backlog outgrew that, each search that looked back
waited for another node again, and the run could grow faster than it was read.

**Fix.** `FetchedBytes` also keeps what was fetched on disk, with a checksum for each 4 KiB. It is only a cache: it syncs nothing and counts as no copy. A disk that is slow, full or damaged
costs a second fetch, as before. It takes at most a quarter of the free space, gives that back as the disk fills, and drops a file that nobody has used for two minutes.

**Cost.** A node that is behind writes what it fetches. The index takes up to a 64th of the heap, which covers 2.5 to 10 GB of history for each GiB. Bytes of a deleted or trimmed run stay until their file is dropped.
A backlog beyond those limits is still fetched more than once.

**Tests.** `MirrorTest.aBacklogThatOutgrowsTheCacheIsFetchedOnce` counts the requests, and `FetchedBytesTest` has the limits and the disk's faults.
On five real nodes, paused in turn under `soak --scale 0.1`, every answer was right, and the files went afterwards. That backlog fitted the memory.
