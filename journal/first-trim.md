# A trim that stalls nothing

## The problem

On separate machines, [the fleet](where-the-time-goes.md#after-the-first-steps) nearly stood still at its first trim, and its traffic rose to 0.9. That run left no profile of
the trim, so the fleet was played on eight cores, with async-profiler on every node in slices of 20 s. Each row is one run of `2463798b`, with `--retain 40`.

| load | what happened |
| --- | --- |
| the full rate, 30 hosts. It was 3 to 87 s behind | More nodes opened checkers, on a machine with no core to spare, and no detection came for 10 s while they did. At the trim, five nodes verified the same detections at once. Traffic reached 0.68 |
| 700,000 messages a second, 12 hosts | At the trim, the second racer spent 0.47 cores on verifying and the first 0.35 on a base, beside the node whose job both were. Traffic rose from 0.2 to 0.78, the median delay from 0.1 to 2.8 s, and a racer's memory from 1.6 to 2.1 GB |

The second is the likely cause of the stall on separate machines. That was not shown there.

## Causes and choices

| cause | options | chosen |
| --- | --- | --- |
| [Other nodes joined in](bugs/racers-all-take-evidence.md) after a fixed wait | Longer waits; a claim in the ledger; asking | Asking. No wait suits both a retention of 1 s and a pass of minutes. A claim needs a lease, and commits to renew it |
| History was read over HTTP, 32 KiB at a time, from the first member that had it, which a racer always does | Ask the holders first; larger reads; a mirror | A mirror on the node that trims. It gets each byte once, where a base and two passes of the verifier fetched it three times. A retention of over two minutes outlasts the mirror's cache, and then gains little |
| Each clock decoded every history again, from a bookmark up to 2 KiB back | Denser bookmarks; an undo log; a ring of recent receives | The ring. Once a search has a floor, only receives since then matter |
| Explaining slowed racers that were behind | | It waits for a backlog, as a base does |
| A survey bisected each history from its base, and so read old blocks again: 23 of its 54 ms a second | | It starts at the time that all sources follow. Not timed afterwards |
| [A survey never ended in a backlog](bugs/survey-never-ends-in-a-backlog.md) | | An eighth of each step |
| A new base stopped a checker for 65 ms, half of it to parse the base's conditions | | Another thread parses them. Not timed afterwards |

The verifier alone, on a recording of the fleet, with the first detection of 272 watches. Old and new ran side by side, once, with a node's flags.

| | thread CPU | garbage |
| --- | --- | --- |
| before | 23.6 s | 9.5 GB |
| with the ring, bookmarks four times as far apart, and intervals found without a look at each receive | 12.1 s | 2.4 GB |

What is left is 900 clocks that each visit about 2,000 histories, at a few cache misses a visit, and one pass over the history.

With these changes, one run of the fleet on ten machines did not stall, and had every answer right. Its traffic was 0.32, of which HTTP, which carries the keepers' copies, was 0.089. A
keeper is now sent about 4 MB a second at most. That was not measured there.

The lighter fleet was played again on the same eight cores, with the same seed, for 120 s. Each column is one run. The second build also has a faster checker and other changes, and ran
without the profiler, so the gain is not all from this work.

| | `2463798b` | `8da79660` |
| --- | --- | --- |
| the median delay; p99 | 256 ms; 4.0 s | 113 ms; 2.2 s |
| the worst median of 5 s, in the second minute | 2.9 s | 0.22 s |
| traffic; of it HTTP and the ledger | 0.35; 0.073 and 0.056 | 0.28; 0.049 and 0.027 |
| the worst traffic in 5 s | 0.78 | 0.65 |
| cores | 4.4 | 3.5 |
| a node's peak memory | 2.1 GB | 1.5 GB |

Traffic is 0.2 between bases, and still comes in peaks. Each base goes uncompressed to five voters, whose ledgers held about 180 MB each. A keeper's copy is not paced.

## Wrong guesses

- **That the ledger's snapshot stalls detections,** since each base brings one on. Saving a table that had just taken 55 MB took 18 to 26 ms.
- **That collecting after a trim is costly.** It was 2% of the steps of a replay with two bases.

## What the rest of a node costs

Thousandths of a core over all nodes of `2463798b`, by async-profiler, in one run each on a busy machine. The first column is a fifth of the standard load, with its 22 detections a second. The second is the lighter fleet above.

| part | three nodes | the fleet's six |
| --- | --- | --- |
| the ledger: Ratis, its sockets, greetings and timings | 190 | 300 |
| the compilers, in the first two minutes | 123 | 329 |
| HTTP: streams, health, a status every 5 s, and in the fleet snapshots and history | 55 | 280 |
| the status, on the checkers' threads | | 100 |
| polls of the ledger's state | 27 | 95 |
| bases and evidence | | 385 |

The status now asks one checker of a share, and the second racer if it can. Polls are fewer: of retentions, of the voters' free disk, of the members and of lengths. These were not timed apart.

Three nodes with no run take 0.070 cores together, and took 0.076 (the kernel's count for each thread, over 30 s of their second minute, side by side, once). The ledger's heartbeats are 0.024 of
that, and the stores' threads 0.014.

A commit takes 7 ms on three nodes, and its profile is flat over seven threads. Two ways to make fewer were not built:

| option | estimate | why not |
| --- | --- | --- |
| Send a step's detections together, at its end | a third fewer commits, or 0.05 cores | It adds about 4 ms to the delay, and a tick that is 4 ms longer saves as much |
| Tell followers of a commit only with the next entry or heartbeat | two calls of eight, with five voters | The leader does not know which have a subscriber |

## What a failure costs

In one run of the standard load with `--faults nodes` and six hosts, the nodes of `2463798b` took 2.5 cores: 1.05 to check, 0.43 in the first compiler, 0.23 in the second, and 0.14 to start. A third node checked nearly all
the time, and each racer that returned went through up to 45 s of history on cold code.

| option | outcome |
| --- | --- |
| No third checker for a short failure | Not built. The next failure may come before the returning racer is level |
| More frequent snapshots | Not built. They would cost when nothing fails |
| Compile after 100 calls, and not 8 | Three nodes started on 23.7 s of CPU against 25.8, side by side, once. Not taken, since [later code is then dearer](fixed-costs.md#the-compilers) |
| **A racer that returns stays out for 30 s, while two others keep up** | Chosen. It waits as the spare, so a failure starts one checker and not two |

No gain has been seen from that. The same load and seed took 3.0 cores in all before, under the profiler, and 3.1 after, with p99s of 164 and 235 ms. Each is one run on a busy machine.
The target of 2 cores is not met. If a quiet machine shows no gain either, the rule should go.
