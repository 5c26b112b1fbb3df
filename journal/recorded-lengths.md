# Recording what was confirmed

## The problem

A leave and an `abandon` both need to know how much of a history was confirmed. The ledger did not know. So they took the most that the answering stores had, and tried to prove that no store had forgotten anything.
That proof grew to eight classes: a note in shared memory that followed every sync, a random lineage, a stock of filled groups, a refill, witnesses and a census. A dozen pages in `bugs/` are patches to it, and each left a hole.
The last let `cluster leave` exit with 0 and keep 18 KB of 7 MB. Once the [simulation](simulation.md) ran the real leave under an invariant on confirmed bytes, it failed 215 of 10,000 seeds.

The fault was in the question. No disk can tell that it is an old copy of itself. But if the lengths are on record, nobody needs to ask: such a disk is short, for whatever reason.
[Storage](../docs/storage.md#what-the-ledger-records) has the mechanism. This page has the choices.

## Who records

| option | for | against |
| --- | --- | --- |
| Shippers, every 10 s, as first sketched | they know exactly what they have freed | 100 commands a second with 1,000 hosts, which a node must batch. Nothing for a run of an earlier release, or for a dead host, which is just what `abandon` is about |
| Stores alone | one command for all hosts. Old runs are covered at the first start, with no migration | two holders that go within 10 s take the knowledge with them |
| **Stores always, and shippers during a leave** | both | two kinds of command |

Three stores know the same lengths. Having the first in rank record them needs a rule for when it is down. Instead a node records a length only if the ledger is still short of what it saw at its last look, 5 s before. That needs no rank and no timeout.

Lengths are kept by history. Streams start anew with each shipper, and segments have no page numbers. They are not part of a run's facts, whose version drops conclusions.

## What it costs

`RecordingMeasurement`, in the node's tests, steps three real stores and one ledger on one thread. It has 1,000 hosts of 50 histories, each 50 MB long and growing. One run, on a shared machine.

| | commands | bytes in the log | time, in three nodes and one ledger |
| --- | --- | --- | --- |
| 100 s in which all grow | 60 | 9.0 MB | 1.95 s, or 2% of a core |
| 100 s in which none grows | 0 | 0 | 0.04 s |
| the hosts' reports for one leave | 1,000 | 0.77 MB | 0.05 s |
| two nodes verify, without the disk's work | 7 | 428 | 0.6 s |

The 9 MB are the worst case, in which the three nodes look at the same instant and repeat each other's parts. One record of all is 0.45 MB. A snapshot grows by 1.1 MB.
Nothing was added to the path of a page but one number in each frame. The store no longer checksums its log a second time, or writes a note at each sync.

Real nodes, one run each on four cores of a busy machine: a leave whose group had 603 MB took 4 s, and so did that of a dead node, of which 3 s are the wait for its word.
`soak --scale 0.05 --seconds 40 --faults nodes` took 1.48 cores, against 1.45 before, and its longest delay was 444 ms, against 448. Every answer was right in both.

## Why there is no frozen target

The sketch froze a copy of the lengths for each leave. But lengths only rise, so any later reading of them is at least as strict. A node takes the ledger's lengths when a round begins, and each late record or report begins another.
That also settles what a frozen target would need rules for: a leaver that answers after the hosts have, a host that registers late, and a node that comes back with another disk. A new round costs no second reading of a segment.

## Pages in flight

The sketch put the epoch into each position. That is not enough, since "confirmed" is passed from store to store: a count made under the old members would come out under the new epoch.
The rule is now about pages. A leaver gets none that was written after its shipper heard of the epoch. The shipper sends it none, a store that knows of the leave serves it none unless it knows too, and a store that is behind the page's sender serves nobody.

The price is that a leaver no longer stands in while one of the new stores is down. Of three nodes, that is the state that the leave is about to bring anyway.

## A silent leaver beside a silent host

Take a host that dies at noon, and a node C that dies soon after. In one execution nothing was confirmed after the last record. In another, the host had one more second confirmed by B and C, and B then lost its disk. The ledger and the living stores are the same in both.
The old leave succeeded in the first, by B's word for its disk, and that word is what kept failing. Now both are refused until the host or the node returns, or the host is abandoned. Its runs wait for that anyway.

Not built: a store that has run without a break since before the host fell silent could speak from its memory. That is sound, but it is a second proof beside the first, for a wait that loses nothing.

A finished run waits for no host, unless a history outlived the finish. A list therefore says which of its histories are not delivered yet. That also lets a restarted shipper notice that such a spool was deleted.

## Reading back

Only segments count. A segment gets its name after a sync that succeeded, while a log can be read from the page cache after a sync that failed.

Every node reads all of its groups, and not only those that belonged on the leaver. A silent leaver may have the last copy of a group that moved away before. The nodes read at the same time and at the disk's speed, and each has about as much as the leaver, whose share must be copied anyway.

A surplus copy is dropped on the same reading, but the word goes from store to store. The ledger's lengths may be 10 s short of that copy, and the copy's own end is what must be covered.

## Losses

A loss does not carry a length. It counts from the recorded one, which stores may still raise as far as they can serve the history. A fixed length would be simpler, but a host's loss names no history, and a shipper that reports a reboot does not know what the stores have.
So bytes that turn up later raise the facts' version, and the watches conclude again. Runs that had their verdicts before the upgrade are exempt, or the first start would check them all again.

Recorded bytes that are gone keep a verdict waiting. Only a user's command writes them off, since a store that lacks them may merely be slow. A checker that had read beyond them keeps its detections.
Its snapshot needs no new rule: one that cannot read its history for a minute is dropped already.

`cluster remove` commits its gaps before the removal, and not with it. What survives must still be verified, and the nodes cannot verify a history up to a hole until the ledger says that it ends there.

## Wrong guesses

- Epochs were first counted from the first change of members. A node that replays an old log would then be at another epoch than one that starts from an old snapshot. They now start with the first record.
- A host that retires gives a list and no report, so it stopped being awaited with nothing verified again. Such a list now begins a round.
- The simulation found that a late repeat of a list could make a delivered history undelivered again, which stalled every later leave of a dead node.

## Zones and stand-ins

A record names no holder, and every change of placement is an epoch. That left room for [zones, stand-ins and absent nodes](stand-ins.md), which needed no change to the records or the rounds.
