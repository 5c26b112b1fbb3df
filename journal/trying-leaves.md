# Trying to break the verified leave

## The problem

Every earlier leave passed its own tests, and then lost history to a case that nobody had thought of. So [the new one](recorded-lengths.md) was tried from the manual alone, by someone who had not written it.

Real nodes and shippers ran in a network namespace, on four cores of a crowded machine. Python writers raised numbered flags between notes of 1 KB, at 0.1 to 0.4 MB a second each, and told their counts at the end.
After a leave the leaver's disk was deleted. A new watch then had to find every number once, and every stored byte was read back through the API. A watch that never holds had to end `never-held`.

## Promises and results

| promise | tried | result |
| --- | --- | --- |
| A leave that exits with 0 loses nothing | 30 random rounds on 4 to 6 nodes, with live, trimmed, finished and deleted runs. In 15 the leaver was dead, and in 8 two left at once. Each also killed, paused, wiped or set back the leaver, another node, the leader, a shipper or the command | held |
| It does so under the standard load | `soak` at scale 0.1, with and without a retention, through five joins and five leaves each | every answer right. The slowest detections took 1.5 s, with two clusters and their loads on the four cores |
| The new holders read their copies back | all segments of both were deleted, cut in half, or overwritten in the middle, beneath running nodes | held: they fetched all again |
| It works at any size | 1 to 3 to 1 nodes; a leaver paused throughout; 1,500 short processes; a history that is wholly trimmed | held |
| A leave that would lose history is refused, and says why | the only copy on a dead node; a silent host; a full disk; no majority | held, but for faults 1 and 2 |
| `remove` gives up what it prints, and only with `--accept-loss` | finished, live and trimmed runs; a paused host | held: the kept lengths were the printed ones, each loss was a gap, and no detection went. Fault 4 |
| Nothing that survives is deleted | the removed node joined again with its disk | held: all 202 numbers were found, those behind the hole too |
| Spools go on being freed | after each round, and after an accepted loss | held. Beside a full disk, a leave of one of three stops that until it is mended, as the manual says |
| What the last release stored opens whole | four nodes with live, finished, trimmed and abandoned runs; two then left, once with one dead from the upgrade on | held |
| `force` shows the loss first, and acts only when told to | two of three disks wiped under load | held, but for fault 5 |
| Recording is cheap | an abandoned history that went on growing | fault 3 |
| A retention bounds the disk | a live history with an accepted hole | **not held**; see below |

The first 12 rounds struck at a random time, often too late, since most of these leaves take 1 to 5 s. The other 18 slowed the stores' links, and struck once the node was marked as leaving.

## Faults that were mended

1. `status` did not show a dead node as leaving, though its disk is the one to keep.
2. A live leaver with one flipped byte could not leave while any host was silent. It held back its lengths until the file was mended, and a leaver fetches nothing. The refusal said that no node could account for the history, and `remove` offered to abandon the host.
   The file's directory has the lengths, so the store now records those. Having the leaver fetch the block would also do, but needs a second kind of ownership. If the directory is damaged too, it still holds back, and the refusal says why.
3. An abandoned history that went on growing was recorded at every look, five times a second. A change of a run's facts made its lengths urgent, and each such record changed the facts.
   This was found by reading. The 51 commits in 15 s that seemed to confirm it proved nothing: the count was 55 after the fix, since the run also made four detections a second. With no detections it is now 8.
4. A history that was given up with no byte left kept the process `?`, even after its host had listed it. The report then said that the process had not appeared, beside its detections.
5. `cluster force` exited with 4 after it had worked. Its poll met the Raft log as the forced voter restarted, and got 500 in place of 503.

Each case was played again on real nodes after its fix. The last is a race, so its test is the better evidence.

## What remains

**Bytes behind a hole are never trimmed.** A process whose history has lost bytes goes on being shipped and stored, but no base can pass the hole. With a retention of 4 s, two such writers took one store from 7 to 38 MB in two minutes, while a third was trimmed as usual. The last release does the same after `abandon`.
The shipper could stop sending a history that is written off. But those bytes are what made the run whole again when the removed disk came back. Dropping them once they are older than the retention keeps both, and needs a store that can trim a range which does not start at 0.

After an accepted loss, a checker that had read the lost bytes waited about half a minute before it started afresh. `status` said so, and nothing was lost.

## The replaced tests

Each was read against its version in the last release. They are as strict, but for these:

| test | what is weaker | judgement |
| --- | --- | --- |
| `LeaveTest`, `TwoSilentNodesTest` | a dead node now leaves only with the shipper up, and a hole keeps a node | meant, and each refusal has a test |
| `LastCopyTest` | it waits for the record, so it skips the last 10 s | a host's report covers those, and it has no host |
| `UnsyncedPagesTest` | a page whose sync failed is not verified, but still counts as a copy in `status` after a restart | enough for a leave. The count can be too high until the log is filed, about a second after the start |
| `DeletedBacklogTest` | it checks the shipper's half, and another test the ledger's | the two were tried together on real nodes |

## A flipped bit that hit no history

`LeaveOfALastCopyTest` with `FLIPPED_ENDS` once let a stopped node leave, which looked like lost history. The same steps were played 31 times, in six JVMs on three cores, with the log's records printed before the flip. Six more plays kept the shipper up for another 0.7 s.

| the flipped record had | plain plays | with the pause | the leave | confirmed bytes lost |
| --- | --- | --- | --- | --- |
| the history's last bytes | 22 | 0 | was refused | |
| only a sighting | 9 | 6 | succeeded | none |

A shipper says twice a second that an ended process is still down, in a page with no bytes. If one came before the test stopped the shipper, the flip destroyed only that, and the leave was right.
The test now cuts those records off first, so the damage still passes for a torn end. With the pause, it passed seven times of seven.

## A restart that seemed to stall

`LeaveOfADeadNodeTest` once had no clean status 30 s after it had restarted a node in a JVM of its own. That step was timed on three cores, with the scheduler's account of the new JVM's main thread.

| clusters at once | plays | over 30 s | until it listened | its main thread ran | it waited for a core | from then to a clean status |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 13 | 0 | 2.3 to 4.8 s | 1.1 to 1.6 s | 1.0 to 3.1 s | 1.0 to 1.7 s |
| 8 | 39 | 13 | 9 to 38 s | 1.3 to 1.8 s | 7 to 33 s | 1.5 to 13 s |

Every play ended, so nothing stalled: the test was timing a cold JVM. `NodeProcess` now returns once the node listens, as a start in the test's own JVM does, and the same 30 s count from there. A node that fails to start now shows its log.
