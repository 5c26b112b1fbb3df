# The simulation's changes of members

**The problem.** Leaves had lost history again and again, and the [simulation](simulation.md) had found none of those losses. It could not: its change of members dropped a node from a list, and ran none of the code of a leave, an abandon or a census.

## The invariant

After every event: when a member is removed, each untrimmed byte that a spool has freed can be read from a quorum of the disks that stay, or the ledger names its loss.

It goes by the simulator's own record. "Freed" is what the fake spools were told to release, since from then on only the stores have those bytes. "Can be read" means that we cut the power of a copy of the disk, recover a store from it, and compare each byte.
Taken literally it is too strong, in three ways:

| what can happen | so |
| --- | --- |
| A disk may be wiped between its check and the removal, which no leave can prevent | a disk that is harmed during a leave counts for what it had just before |
| A log was damaged, and later pages were appended behind the damage. They had nothing to do with the leaver | bytes that are freed after the leave began need a quorum less the harmed disks. That still catches a page in flight that counted the leaver |
| A host died before its last seconds were recorded, their only disk was wiped, and another node left | a leaver that answers need not account for a byte that it lacks and that only a silent host knows of. The leave loses nothing then, and the host's silence is a gap |

New faults: syncs that fail as on Linux (the bytes stay visible and are never written), blocks that cannot be read for a while or for good, holes that a store cannot fill yet, machines and hosts that are gone for good,
silent nodes that are told to leave and come back, shippers that retire, and commands that are committed up to 3 s after they were given up.

## The old leave

We ran the real hand-over, refill and census of the last release, with a model of the note in shared memory (commit `85713ba5`). 215 of 10,000 seeds failed, and 43 of the first 2,000:

| how it failed | seeds | the first |
| --- | --- | --- |
| the leaver had a byte that no member that stayed had | 19 | 168, 229, 1718 |
| the leaver had a byte that only one of them had | 45 | 342, 678, 960 |
| a byte was on no member's disk, and the leave ended with no loss named | 88 | 345, 368, 508 |
| a byte that the leaver lacked stayed on one disk | 43 | 234, 880, 905 |
| after a removal, a spool freed bytes that had too few copies on the members | 9 | 93, 286, 2850 |
| a census gave up bytes that survived on a disk | 11 | 114, 2399, 4092 |

In seed 168 the heir's segment was damaged a second before the leave, which read nothing back. Seed 286 has no disk fault at all: two nodes leave while a page is in flight.
We read the stories of about ten of these. The count may include some of the second kind of overstatement above, which we corrected later.

## The verified leave

No seed has lost a byte. Four stalls were found, each of which would have ended in a leave that never finishes or an offer to give up sound history, and one older one that kept a verdict waiting:

| cause | fix |
| --- | --- |
| A repeat of a host's earlier list was committed after the list that said "delivered", so the history waited for a report for good | a list of the same length does not undo a delivery |
| A dead shipper's list was committed after its successor's, and gave the history back to an id that nobody has. 2 of 3,000 seeds, once commands could land late | only a host that is awaited takes a history over (`LateListTest`) |
| A store went on listing the pages that it had replayed at its start, after their segment was damaged. Nobody could fetch them, and nothing seemed lost | it forgets them once they are confirmed |
| A store's positions filled a narrow link at each tick, just before it would have told its holdings | holdings that were passed over go first |
| A checker's mirror heard of repaired or salvaged bytes only from a peer's offer, so with no peer it stayed short | the partition tells its mirror |

After the first, third, fourth and fifth were mended, 20,000 seeds of this story and 8,000 of the other passed (305 million events). In 1,000 seeds there are about 1,300 removals, 80 accepted losses, and 200 deletions and 480 joins during a leave.
Only 12 bases were made during one, so we also ran 1,200 seeds that all trim and run three times as long. They passed.

## Can it fail?

| bug, planted through the fakes | seeds that fail, of 800 |
| --- | --- |
| the ledger ends a leave whenever it is asked | 53 |
| a survey of what is lost skips a node | 9 |
| reading back is served by a cache that hides damage | 8 |
| a store's word outlives its round | 2 |
| hosts report no lengths | 1 |

The last two failed none at first. They need both holders of some bytes to fail within the seconds before the ledger records them. A fault that does just that gave the counts above, and `LostHoldersTest` plays it directly.

| line of the product, broken | seeds that fail, of 500 |
| --- | --- |
| a store counts what it has, and not what it has read back | 3 |
| nobody need have said how much was confirmed | 3 |
| one verifier is enough | 2 |
| a leaver keeps new pages, and peers serve it any | 0 |

We did not find out whether the last is covered by the shipper's own fence and report, or is only too rare.

**What it does not cover.** Raft and the change of voters are modelled. The blocking loops that drive a leave and an accepted loss are written again for one thread, around the same classes. Races between a store's threads are out of its reach.

**A wrong assumption.** The simulation trims only once every process has declared its flags, or a [stranger](../docs/retention.md#strangers)'s gap would differ from the oracle. It asked the store whether they had.
In one seed the second racer had not yet been given those bytes, and rightly named a gap. It now waits until that checker has them.
