# Evidence: explaining and verifying a detection after its trim

## The problem

A soak test with a retention of an hour finds something on Saturday. On Monday `explain` refused, the page had no diagram, and `verify` said `unproven`.

## Options

| option | verdict |
| --- | --- |
| Hold trimming back at a detection | A history is trimmed only at its start, so one detection would keep all that follows |
| Copy the raw bytes around the cut | Not built. A proof says that *no* chain exists, so it needs every history that the starts' cones reach, each with its table of peers. With 600 processes that all talk, the tables alone are 600 x 600 x 7 bytes, or 2.5 MB. The stretch has no bound, since an interval may end long before the other starts |
| Keep only the receives that the verifier used | Not built. It is small, but a second check of it would trust whoever chose the records not to have left one out. That is the trust of the last option, with more code |
| Work it out when the detection is made | It would be on the path of every detection, and most intervals are still open then |
| **Run the verifier and the explanation just before the trim, and commit both results** | Chosen. The ledger carries them through faults and backups, and the page needs no change |

So `verify` reports an old check and does not repeat it. Its output says so.

## Which detections

A base is committed only after all detections that need its cut. The ledger notes with each base how many the run had, so a trim concerns a range of numbers that every node agrees on.
The choice within that range depends on the ledger alone. A node that takes over makes the same choice, and skips what is stored.

A plain limit for each watch would let Friday's flood use up Saturday's share. A plain limit for each trim would make an endless flood cost a pass of the verifier over all history, for ever.
Hence both: a watch in a flood stops after 1,000, and has evidence again once it is quiet.

## What it costs

The verifier reads the stretch about once, on one node. It now takes receives in runs. These are nanoseconds of CPU for each message of the standard load, on a shared machine.

| detections verified, of 1,202 | one record at a time | in runs |
| --- | --- | --- |
| 13 | 18 | 11 |
| 121 | 33 | 20 |
| all | 73 | 51 |

In a run that was held back, the verifier had half of a node's samples: bases went on, each freed almost nothing, and each trim read all history again.
So a trim with detections waits until it frees an eighth of what is kept.

## A trim must not wait for ever

Evidence needs a checker, and a checker needs disk, which the trim may be about to free. So a trim goes ahead after two minutes of failures.
