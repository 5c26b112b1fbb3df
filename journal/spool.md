# The spool: one small mapped file, and plain files for a backlog

## Problem

A record must survive `kill -9`, cost tens of nanoseconds, and wait out a ten-minute outage. A probe may use 4 MiB, and a
shipper with 600 of them 128 MiB. Idle wake-ups and page faults in 600 JVMs count against two cores in all.

## Options

Only the last was built. The others fell to arithmetic.

| option | why not |
| --- | --- |
| A chain of mapped segments, prepared by a thread | Every page is new, so every page faults. Java 17 cannot unmap. A backlog becomes resident memory in the probe and the shipper |
| One sparse file, mapped at its limit | The same residency, and Java cannot punch holes, so the space never comes back |
| A plain ring | The writer visits every page. 600 rings of 256 KiB are 150 MiB in the shipper |
| **32 slots of 8 KiB, lowest free first, with overflow files** | Chosen |

With a shipper that keeps up, a probe alternates between two slots, and its thread never wakes. A backlog is written with
`write`, so a full disk is an exception and not a signal. On a 3 MiB tmpfs the probe filled the disk, wrote its GAP at byte
3,137,279, and resumed by itself after a release.

The first plan was that only the background thread spills. But a tight loop fills the spare half of the slots in a few milliseconds,
less than a busy machine may take to run that thread, and the result would be a gap with a gigabyte still allowed. So [callers spill too](racing-calls.md#files).
At first they did so only when the slots were all taken. With no shipper, at 185,000 calls a second, p99.9 was 5.3 µs and the longest call 4.7 ms.

## The clock must survive too

The shipper releases bytes, so a successor cannot replay them. The writer's state is kept twice in the header, and one store
both publishes the length and picks the copy. The vector clock is saved entry by entry.

Three things were not obvious at first:

- Vector entries are recorded lazily, but only RESTART may follow a closing mark, and RESTART is an event that needs them. So a
  close or a seal must write them. The sealer is therefore the probe's own code, recovered from the header.
- With one lock, a successor can take a shipper's liveness test for a living predecessor, and split the history for good. Hence two lock bytes.
- A header that says "ended and released" may be on disk while a later restart is not. After a power loss that would pass for a whole
  history. The first version had this hole; a restart now syncs the header.

## A forked child with no spool

A Python child opens its spool at its first record, and that can fail: the disk is full, or the child has changed its user. It only logged. Since it has its parent's name, the roster looked
whole, and a watch that its flags would have matched could end `never-held`.

| option | why not |
| --- | --- |
| Always raise, as `open_probe` does | A handler that catches everything hides it, and a full disk would fail the application's requests |
| Create the spool at each fork | Two syncs for every fork, even of children that never call the probe |
| Leave a file as a mark | What refused the spool refuses that too |
| **Mark the parent's header, which the child still has mapped** | Chosen. Whoever closes or seals the parent's history writes a gap first |

The ender sets a field of its own before it looks, so a child that is too late knows it, and only then raises. Both fields were unused bytes, so the format keeps its version. An older shipper's seal ignores the mark.

## Tuning the calls

The machine was shared and saturated (load 80 to 380 on 32 cores), and means moved by half between runs. So variants were run alternately and
compared by their best 10 or 20 ms iteration. Nanoseconds, one figure for each run:

| direct receive | best iterations | kept |
| --- | --- | --- |
| varints byte by byte, then copied | 26.1, 27.5, 30.0 | |
| both varints packed into a word with no branch | 26.9, 28.8, 30.1 | |
| the same, with `/ 7` as a multiply and shift | 26.4, 25.3, 25.1 | yes |
| packed, but committing the whole state, not only the time | 30.8, 31.2, 30.5 | |
| packed, without the trailing store fence | 28.7, 30.8, 27.3 | |

Wrong guesses:

- That the lock was the cost. Removing it took the median from 27.3 to 25.0 ns, and removing the check to 24.3.
- That branch-free varints would help everywhere. They made a whole vector stamp slower, 5,400 to 5,500 ns against 3,300 to 4,300,
  probably because each write then waits for the length before it. They stay only where a whole record becomes one store.

A cheaper hash and a table an eighth full took a keyed change from a mean of 78 ns to 55 ns, in runs that were not alternated.
