# Auditing stand-ins, zones, keepers and splits

These move copies and work between live nodes, and the audit had only scenarios for one failed node or all of them. [Its page](../docs/audit.md#faults-that-move-copies-and-work) lists the new ones.

## Choices

- **Victims come from `status`.** Of the 15 pairs of six nodes, only 3 are two holders of a given history, so random pairs mostly test nothing new.
- **A repair is proved by destruction.** Once `status` says that no copy is missing, the two old holders lose their disks. A late watch and `verify` must then read everything.
- **Distance is a relay.** The kernel had no netem. `nft` diverts each caller to a loopback address of its own, by which the relay knows both ends.
- **An overload is one core for each node.** The first try put three founders on one core, and gave the joiners all cores. The founders could not even serve history, and no split had come 100 s after the join. With a core each it came after 22 s.

## Plays

They are of `7dd4bd39`, `d45c0f8e` and `8c6ce39d`, with `direct` stamps. The machine's 32 cores had a load average of 13 to 600, and up to 15 nodes shared four of them. Some nodes ran without the optimising compiler.
No whole play had a false, missed, doubled or retracted detection, or a wrong verdict.

| outcome | scenarios, with the longest delay in seconds |
| --- | --- |
| passed | `leader-slow` 0.2, `node-absent` 2.0, `stand-in-leaves` 1.5 |
| passed, `trimmed-` | `host-late` 0.2, `stand-in-wiped` 0.8, `stand-in-all-killed` 1.4, `repair-finished` 0.2, `repair-all-killed` 0.2 |
| late | `two-of-six-down` 2.9, `zone-lost` 2.5, `stand-in-finished` 3.2, `repair-leaves` 13, `leader-far` 2.6, `leader-slow` 20. In the last two the move took 25 s, and in the last it did not hold |
| late, `trimmed-` | `zone-lost` 2.7, `both-racers-killed` 5.8, `stand-in-finished` 3.8, `stand-in-leaves` 2.2, `repair-wiped` 5.7 |
| late, `full-` | `two-of-six-down` 39, which was behind before its first fault, and whose load ended before the second; `trimmed-heir-wiped` 230 |
| did not end | `full-two-of-six-down`, once: the load had not ended five minutes after the last fault. Elections came every few seconds, and the machine ran out of memory. See [below](#the-play-that-did-not-end) |

## What it found

Healthy voters logged "The ledger stops voting for now", with a `ClosedByInterruptException`, in three plays. Ratis interrupts its threads at each change of role. An interrupt closes a `FileChannel`,
and `SyncGate` takes any failed sync for a failed disk. `SyncGateTest.anInterruptIsNoFailureOfTheDisk` shows that path, though the logs have no stack to prove it the only one.

Letting that exception pass could hide a real error of the same sync. So `Directories.sync` now uses a channel that no interrupt closes.

## The play that did not end

Its logs were not kept, so it was played twice more, at `9e10dc87`.

| cores | outcome |
| --- | --- |
| 32, beside builds | It passed. The load's delay was 29 ms at p50, 172 at p99 and 256 at most |
| 3, beside builds | The load reached 655,000 messages a second. Every answer was right, but up to 220 s late, and the verdicts came 128 s after the finish |

The second play looked like the one that did not end, elections included. Nothing in it hung: the checkers' lags fell, and it ended with no help.
Starved nodes did add to their own work. They split the run in three, since they cannot see that they share a machine, so six of them indexed it. And a fetch that timed out closed its checker.

It was the audit that gave up. It waited 300 s for the load, counted from the last fault. But the load first plays the rest of its time, and then waits 30 s for its plants and 300 s for its verdicts.
So the audit could never see a slow load's own account. It now waits for that, and a play that does not end leaves the nodes' thread dumps.
That the first play had no other cause cannot be proved.
