# Telling another run's stamp from damage

## Problem

A stamp's check was seeded with the run's key. A stamp that last night's run left in a database failed it, was recorded as damage,
and made tonight's run `incomplete`. Without the other run's name, those bytes cannot be told from noise.

The two mistakes are not equally bad. Damage taken for another run's stamp hides a cause, and can raise a false alarm. Another run's stamp
taken for one of this run names a history that never arrives, which is a gap. So the check must keep all its 32 bits, and the run's identity gets what is left.

## Options

| option | why not |
| --- | --- |
| Try the keys of the other runs in the spool, or in the ledger | Last night's run was on other hosts, or is deleted. Each key tried also lets more damage through |
| Split the check: 16 bits for soundness, 16 for the run | One damaged stamp in 65,536 would pass as another run's |
| A longer stamp | Every message pays, and callers have left room for 16 bytes |
| A tag in the id | Its 36 random bits keep histories apart, and an inherited history keeps its old id |
| A fixed 16-bit tag, and 30 bits of time | A process that takes in a million messages a second outgrows it in 18 minutes |
| **A tag in the bits that the time does not need yet** | Chosen |

The top bit of the time field was always 0, so it marks the new form, and older stamps still read. A given 16 bytes have one valid
check, as before, so damage passes once in 2^32.

| the sender's Lamport time | pairs of runs in which its stamp is still a gap |
| --- | --- |
| below 4,096 | 1 in 2^32 |
| below a million | 1 in 16 million |
| below 268 million | 1 in 65,536 |
| below 69 billion | 1 in 256 |
| later | all |

A vector stamp has no fixed size, so it carries the whole key: eight bytes on a whole stamp, and once on a channel.

No design was found that older receivers can read too: they compare all 32 bits with a keyed hash, and ignore no other bit.

## Cost

`DirectBenchmark`, four forks of each version in turn, on a saturated machine. Each figure is a fork's best 30 ms, in ns a call.

| call | before | after |
| --- | --- | --- |
| receive | 21.4, 23.9, 20.2, 26.3 | 20.0, 22.2, 22.0, 20.9 |
| send | 3.5, 3.7, 3.6, 3.6 | 4.7, 4.7, 4.8, 4.8 |

A send works out the tag's size each time. Doing that once for each change of the clock would move the cost to receives.
