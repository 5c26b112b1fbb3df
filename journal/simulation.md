# The simulation: what it checks, and how we know that it can fail

The problem: a crash that turns a detection into "never held" needs several rare events to line up, and
real processes reach too few such schedules. So shipper and store take their clock, disk and network as
arguments, and one thread runs a whole cluster from a seed.

## Choices

**Durability is checked by recovery.** Waiting for a real blackout to expose a missing sync needs the
spool to have been released and no third copy to exist. Instead, at random moments, the simulation takes
what a power loss might leave of each disk, recovers a real store from it, and counts the copies of all
that anyone has called confirmed. It needs no knowledge of the files' format.

**One victim.** If any disk may be wiped, a run can rightly lose data, and no verdict can be demanded. In
nine seeds of ten only one node loses data. In the tenth any may, and once two have, only safety is checked.

**Tiny limits.** Blocks are 8 to 64 bytes and logs 32 bytes to 4 KiB, so that histories of a few hundred
bytes reach filing, back-pressure and repair.

## Does it catch bugs?

Its first 400 seeds all passed, which proved nothing. Four bugs are planted through the fakes:

| bug | seeds that fail, of 150 |
| --- | --- |
| confirming before the sync | 134 |
| a directory's sync does nothing | 131 |
| a dead process is sighted alive | 96 |
| a checkpoint ahead of its detection | 8 |

The last one failed none at first: a detection is on its way for a few ticks only, and a racing checker
covers for its loss. Checkpoints are now likelier while findings wait, and a node often dies just after one.

Twelve lines of the product were also broken, one at a time. Nine were caught within 1,000 seeds. A missing
sync of the replayed log failed 8 seeds of 10,000, and a missing directory sync before the manifest 5. A
shipper that never reports a reboot's losses passed, since the verdict is `incomplete` either way; the
simulation now demands the loss, and that change fails 783 of 10,000.

## What it found

All three stopped progress. None gave a wrong answer.

- A full disk, and then the deletion of the run that filled it, left the log waiting for ever.
- A damaged block in which all the peers' copies ended, after a host was lost, could never be patched. The
  copy is now cut back to that block.
- A restarted shipper forgot a confirmation that came before its first look at the spool's length, and so
  never deleted that spool.

After those fixes, 100,000 seeds (324 million events, 3 min 21 s on 4 cores) passed at commit `f7ff2f0`.

With pages, one seed in some thousands found a fourth stall. A group had moved away from a store that had a hole in it, and the bytes after that hole were the only copy left of
what the new owners lacked. A store offered only the bytes before its first hole, and filled holes only in its own groups, so the run never ended. It now fills such a hole too,
while it has the next byte that an owner needs. 12,000 seeds then passed.

Changes of members came later, and have [a page of their own](simulating-leaves.md). Since then every seed must reach its verdicts, however much is lost.
