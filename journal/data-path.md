# The data path: who confirms, and how a store lays out its disk

This is store format 1. [Pages and streams](pages.md) replaced it.

The problem: take 600 small streams, a few KB/s each, to two synced disks in about 10 ms, for well
under 0.7 core, with no leader and no pause when a node fails.

## Who counts the copies

The first plan had the shipper count acknowledgements and tell the stores what was confirmed. It was
dropped before it was built. It needs three frames for each host, store and tick, and two more hops
before a checker may read. And stores must tell each other what they hold anyway, to repair with no
shipper. So that is the only mechanism: each store counts for itself, and the shipper hears every 50
to 200 ms, only to free its spool. A peer's claim lasts as long as its link, since the peer may return
with another disk.

Stores also fetch unconfirmed bytes from each other. Otherwise, bytes that were confirmed on two disks
of which one was then wiped could never be counted twice again.

## Layout

Three layouts were weighed, and only the last was built.

- A file and a sync for each history: 60,000 syncs a second.
- Sorted segment files, as in an LSM tree: few syncs, but an index entry for each history and segment,
  which grows with the run's length.
- One log with group commit, emptied now and then into a file for each history. Each byte is written
  twice, but memory is flat and a read is arithmetic. Files are opened for each call, so no table of
  handles is needed.

The checksum of a file's last partial block is in the manifest. Keeping it in the file would mean
rewriting safe bytes in place, where a torn write could destroy them after their log is gone.

Damage is patched in place. Cutting the file at the bad block is simpler, but two copies with different
bad blocks would then destroy the good bytes that each needs from the other.

## Measurements

From `measuring/experiments/data-path`, on a 32-core VM that other work kept at a load average of 30 to 290. They
are single runs, so the CPU figures are rough and probably high. The age is that of the oldest byte of
a batch when a store can serve it; the mean byte is about 5 ms younger.

| histories, hosts, messages/s | shipper cores | each store | age p50, p99 |
| --- | --- | --- | --- |
| 600, 1, 1.5M; first version | 0.18 | 0.30 to 0.36 | 18, 28 ms |
| 600, 1, 1.5M; one spool read for three copies, fewer acknowledgements | 0.12 | 0.28 to 0.29 | 17, 27 ms |
| 600, 1, 150,000; store ticks cut from 5 to 50 ms | 0.13 | 0.22 to 0.23 | 16, 23 ms |
| 600, 1, 150,000; the third sync skips the count | 0.12 | 0.23 to 0.25 | 15, 18 ms |
| 600, 30, 150,000 | 0.92 for all 30 | 0.46 to 0.48 | 15, 20 ms |
| 10,000, 10, 150,000 | 1.24 for all 10 | 0.83 to 0.90 | 33, 160 ms |

At 1.5M messages/s a copy took 2.3 bytes of disk a message, and the shipper peaked at 111 MiB resident.
A backlog of 60 s (196 MB) was confirmed in 2.9 s, 20 times the live rate.

The wrong guess was that cost follows bytes. A tenth of the messages costs nearly as much: the cost is
about 2 us in each process for each history and tick, and about 300 us for each shipper and tick. The
profile is flat and sits on first touches of a history's objects and of its spool's header, which points
to cold caches after each sleep. Skipping the third count gained nothing that could be seen. So the
budget of 0.7 core is missed: narrowly on one host, and widely on 30. The lever that is left is the
shipper's tick. Two alternating pairs of runs, with 600 histories on one host at 150,000 messages/s:

| tick | shipper and three stores | age p50 |
| --- | --- | --- |
| 10 ms | 0.88, 0.89 cores | 15, 15 ms |
| 20 ms | 0.54, 0.54 cores | 25, 26 ms |

It was left at 10 ms, because checking and the ledger need the rest of the 25 ms allowed for the delay.

[Making it cheaper](cheaper-data-path.md) has what was done about the cost, and why the tick is now 12 ms.
