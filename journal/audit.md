# Checking the promises from outside

## The problem

The simulation models Raft and the node's loop, and the ledger's tests run without stores or load. Nothing
had held real nodes, shippers and probes to the oracle while several parts failed.

## Choices

- **Truth from the application's own diary**, not from its histories: a probe or shipper that lost a record would
  otherwise agree with itself. A kill between the diary and the probe would leave one event in doubt. Judging
  both readings doubles the work for each kill, so the audit stops the process, looks whether the diary ends
  with a whole line, and only then kills it.
- **Notes name diary lines.** After a gap, interval numbers differ from the truth's, and two processes may share a
  name. The note of a reported interval still says exactly which event began it.
- **Packets are dropped by group id**, with nftables in one network namespace. Nodes advertise their own addresses, so
  a proxy cannot get between them, and a namespace for each node would need a credential in every scenario. The
  recorder is exempt, so it can catch a cut-off node giving stale answers.

## What it found

It found no wrong detection or verdict. It found four ways to stop the ledger for good:

| scenario | what happened | fix |
| --- | --- | --- |
| `disk-full` | A change of voters timed out. Ratis failed it under its own lock, and our callback wanted a lock that the next change held while it waited for Ratis. The leader kept sending heartbeats and committed nothing | the callback takes no lock |
| `disk-full` | An election on a full disk left `raft-meta` empty: Ratis's atomic write renames its temporary file even when writing it failed. The voter took that for damage and gave up its identity. Disks fill together, so all voters could | an empty file means "term unknown": the voter returns as a copy does, with the highest term of the others and its vote spent |
| `all-disks-full` | Written to test that fix, it hung as well. A candidate that cannot store its vote ends its election thread and starts no timer, so with room again there were three candidates and no election | the node restarts its Raft server when the file is empty, or when it stands on a full disk |
| `members-change` | `cluster leave` returned with two voters left and the spare not yet seated. Replacing the next node took the majority | it waits up to 6 s for the seat to be filled |

Once, on an overloaded machine, a founder kept only entry 0 after a change of leader and never caught up. Reading
Ratis 3.2.2 showed two faults in the way that a follower chains its appends. It acknowledges, without writing it, a
batch that starts at the same index as one still being written, which could lose a commit. And one failed append
fails all later ones. The ledger now turns the chain off and keeps one batch in flight. The p50 delay in `node-paused` was
21 ms before and after. That was most likely not the cause: 316 more foundings with the old setting did not repeat it.
A third fault gives exactly that symptom. Where a request names no previous entry, Ratis commits one entry more than it carries,
so a deposed first leader commits its own stale entry 0 and refuses the new one for ever. That commit is now bounded, and `VoterTest` forces the case.

In `node-unreachable`, a leader that could call out but not be called held up detections for 2.0 s, until it
noticed and handed over. The leader now collects its followers' entries over its own connections.

On separate machines, `soak --series` died when all nodes lost power, because it asked them for their disk use.

## Power loss and wrong clocks, on separate machines

These runs are of the engine before `135e037`.
`soak --cluster --agents` ran 120 processes at 300,000 messages a second, with a credential, on five virtual
machines: three nodes of 2 cores and two hosts of 4.

| run | faults, one after another | plants | missed, false, retracted or wrong verdicts |
| --- | --- | --- | --- |
| 300 s | a partition; one each way; power loss of one node; a disk at 20 operations a second; nodes' clocks an hour ahead and behind; power loss of all for 10 s; a machine destroyed and replaced | 3,002 | 0 |
| 100 s | a host's clock 10 minutes ahead, then behind; that host cut off; each node cut off from the others | 1,202 | 0 |

In the first run the longest delay was 1.2 s, except while all nodes were down. Speeds vary between such
machines, and a delay includes the difference between their clocks.

## Spread runs, retention and upgrades

The old scripts are replayed on other shapes of cluster and run, so one judge holds all of them to one oracle. It
needed one new excuse: a watch added after a trim may miss matches that start within the gap that it names. So that
the product cannot excuse itself, that gap must end at least one retention before the finish.

Again there was no wrong detection or verdict.

| scenario | what happened | fix |
| --- | --- | --- |
| `spread-surplus-dropped` | Five minutes after two joins, all eight displaced copies were still there. A copy was dropped once its three stores had held all of it for two minutes on end, and the lazy third copy of a growing history never does | a copy is dropped while its history still grows |
| `spread-chaos` | A wiped node never served again. The leader changed while it was being given a new seat. Ratis runs no election timer on a server that is not yet a voter, so it named the deposed leader for ever, and applied to it for ever | a node without a seat ignores the leader that its Raft server names. `LostDiskTest` forces the race |
| `spread-` with one node's fault | On saturated cores, a lane fell up to 62 s behind on `two-leads`, whose flag changes hands all the time. Whole runs beside it stayed on time | those lanes paid round trips to indexers. A lane now [reads a mirror](spreading.md) |
| `trimmed-all-killed` | A process of the roster opened 3 s into the run, just as the first base was made, and `double-lock` got a stranger's gap. `Origin.awaited` stopped waiting at a history's header, before its flags were declared | trimming waits until the process declares a flag of the watch, has an event, ends, or has been alive for 10 s. `trimmed-late-flags` forces the race |

`trimmed-late-flags` has a process open, idle for 7 s under a retention of 3 s, and then match an interval from before its opening. At `74a1334` both
kinds of stamp missed that match, with a stranger's gap; at `cd26f57` both found it. With 16 s, tried once, the gap came back, so the bound of 10 s works on a real cluster too.

## The check after the last fix

At `cd26f57`, with a new seed, `vector` passed 78 of 78 and `direct` 77. Eleven of the `direct` scenarios first ended unjudged, because `nft` was not
installed. They were played once it was, and passed. The seed was 20270106, with eight jobs on 32 cores. No answer was wrong.

| | `direct` | `vector` |
| --- | --- | --- |
| passed | **77 of 78** | 78 of 78 |
| messages; detections, of which a million are `flood`'s | 30.0M; 1.22M | 28.7M; 1.22M |
| a scenario's delay where it is not excused: p50 | 14 to 43 ms | 15 to 44 ms |
| its p99: in `flood`; in any other, at most | **1,116 ms**; 444 ms | 661 ms; 473 ms |
| the longest such delay | 1,289 ms | 794 ms |
| a probe call, in a cold JVM: p99.9; longest | at most 222 µs; 22 ms | at most 314 µs; 56 ms |
| resident memory of a node; of a shipper | at most 1,299 MiB; 91 MiB | at most 1,288 MiB; 89 MiB |

`flood` failed with a p99 of 1,116 ms. The record gave these:

- Polled reports had every late detection within 173 ms, so checkers and ledger were on time.
- The streams of all three nodes slowed at the same instant. One was silent for 3.5 s and then gave 10 MB in 0.17 s; then for 10.5 s, and gave
  23 MB in 0.11 s. Its read timeout of 10 s did not fire, so the recorder was not waiting for the node.

`InputStreamReader` calls `available()`, on which the JDK's `ChunkedInputStream` decodes all that the socket holds, and copies its buffer anew for each chunk.
The recorder now hides `available()`.

| trial | as it was | with `available()` hidden |
| --- | --- | --- |
| a mock stream in chunks of 8 KiB, whose reader sleeps once for 300 ms: longest `readLine` | 378 ms, in `processRaw` | 6 ms |
| `flood`, with four sleeps of 400 ms in each stream: p99 | 994 ms | 820 ms |
| `flood` among eight jobs, p99: `direct`; `vector` (the last among three) | 1,116 ms; 661 ms | 105 ms; 84 ms |
| `ClusterClient` on two mock nodes at 60,000 events a second, with receive buffers of 32 MB, after its subscriber slept for 1 s: longest silence under G1 or the serial collector; under ZGC | 2.4 to 3.5 s; 10.2 to 11.7 s | at most 21 ms; 4 ms |

The first three rows are single runs, and the last has two for each collector. The first guess was that the product's client, which read in the same way, came to no harm:
with the kernel's own buffer sizes it was silent for at most 89 ms. A second opinion, which found the changed recorder as strict as before, forced large buffers and got
the last row. So `DetectionStreams` now hides `available()` too.

The long silences are not the whole of the failure. The late detections came first on a stream that was never silent for over 227 ms. All three streams paused every 280 to 282 events,
which is what the recorder allocates in one 2 MiB page of its collector, so its threads were probably waiting for pages. Why those were slow is not known, and `flood` could fail so again.

With the changed recorder, the same seed and the same limits, all 79 scenarios passed with `direct`, in one run. The 79th was `trimmed-late-flags`.

## The check after the client's fix

At `5cb7a8c`, with seed 20270107, `vector` passed 79 of 79 and `direct` 78. `flood` did fail again, with a p99 of 2,004 ms, and was not rerun.
So hiding `available()` ended the long silences but was not the cure, and the passes that followed it showed less than they seemed to.

| the record shows | which suggests |
| --- | --- |
| 128 of 1,061 timed detections took over 1 s. Polled reports had each within 743 ms, and the ledger kept growing by about 28,000 a second | detection and commit were on time |
| For 2.5 s all three streams gave about 7,000 events a second, and then took 7 s to catch up. None was silent for over 240 ms, or reconnected | the delay arose between ledger and record |
| In those 2.5 s each stream paused, mostly for 15 to 90 ms, every 281 to 283 events. A node writes a backlog in pages of 500 | the pauses are the reader's. Its loop allocates 7,350 bytes an event, so one 2 MiB page of ZGC holds 285 |
| From 1.4 s before that, and for 4.6 s, reports took 516 to 565 ms on all nodes, against about 30 ms. The last three took less, and ended together. The failure at `cd26f57` had no such reports | one checker gave no account of its progress, for which a report waits 500 ms, while the other kept committing |
| The witness saw no stall | neither the disk's syncs nor the whole JVM stopped for 300 ms |

One guess covers both symptoms: the virtual machine returns free memory to its host, and fresh memory may have been slow for all processes at once.
Trials after the audit did not confirm it.

| trial | result |
| --- | --- |
| touching 16 GiB of fresh shared memory, 2 MiB at a time, once | about 1.5 ms each for the first 13 GiB, and 7.5 ms for the last two; at most 9.8 ms |
| the recorder's loop on three threads, over recorded events with no socket, under the audit's JVM flags, twice | a million events each in 6.0 to 6.6 s; no pause over 12 ms |
| the same with 8 GiB of heap touched in advance, twice | 4.9 to 5.3 s; no such pause |
| both once more, while other processes held 32 GiB and took up to 32 more | 6.7 s and 4.9 to 5.1 s; no such pause |

Why the pages were slow, and why the checker was silent, are still not known. The audit keeps no GC log, and the nodes logged nothing. A recorder that
allocates little, or has its heap touched in advance, would take the first out of the measurement. The next section tries the second in `flood`.

The recorder has its own HTTP client, so this check does not exercise the change to `DetectionStreams`. `DetectionStreamsTest` does.

## Touching the recorder's heap in advance

A further trial had 24 processes touch 1 GiB each at once, as the audit's starting nodes do. A 2 MiB page of fresh memory then took a median of 14 to 15 ms, against
under 3 ms when the memory was mostly reused. That is the low end of the recorder's pauses. So at `099d293` the audit's JVM touches 8 GiB of heap before it starts, which took 16 s.

A second opinion found the audit as strict as before. Limits, workload, seed and judge are the same, the flags reach no JVM of the product, and an event is still
stamped only once the recorder has read and parsed it. It is easier in one way: the recorder no longer competes with the nodes for fresh memory.

With the product still at `5cb7a8c`, the same seed, order and jobs, and a GC log of the audit's JVM, all 79 scenarios passed with `direct`, in one run. `vector` was not played again.

| in `flood` | the failed run | with the heap touched |
| --- | --- | --- |
| delay: p50; p99; longest | 48; 2,004; 2,055 ms | 37; 131; 454 ms |
| pauses of over 12 ms that came 278 to 286 events after the last, from the flood's fifth second on | 122, of which 113 in three seconds | none |
| reports of about 0.5 s on all nodes | for 4.6 s, from 17 s into the flood | for 3 s, from 17 s into it; for 1.5 s, from 37 s |
| time to stream the million | 39 s | 56 s, with 15 s at under 10,000 a second |
| the audit's heap | not logged | never grew; at most 4,580 MiB in use |

- The pauses at each page went with the failure, which supports the cause. It does not prove it: `flood` had also passed with the old flags,
  and nothing measured how slow fresh memory was during either run.
- **The slow reports came back without late detections**, so they alone do not fail `flood`, and the recorder's heap does not cause them. Their times fit checkpoints,
  which a checker takes every 20 to 40 s, but that is a guess. So is any reason for the slower flood, whose speed the audit does not judge.
- The heap first outgrew 8 GiB over five minutes after `flood` was judged, and reached 10.8 GiB. A recorder can still wait for memory then, which can only add to a delay.

## Why `flood` failed

At `9559565` it failed a third time, with the heap touched, on a machine that had just booted and had a load average of about 6: p50 297 ms, p99 1,184 ms.
Setting each stream's position beside the ledger's, second by second, showed a plain queue. The ledger committed 30,000 to 49,000 detections a second.
The streams kept up for four seconds, then fell to about 37,000 and up to 58,000 behind. A stream is in order, so the other watches waited behind that backlog.
No node's collection took over 74 ms. So `flood` fails when the ledger is fast, and an idle machine is the harder test.

The recorder's three streams wrote every event to one file under one lock, about 80 MB a second. The page cache grows into fresh memory just as the heap did.

| trial | recycled memory | fresh memory, with the recycled pages held by another process |
| --- | --- | --- |
| writing a file in pieces of 8 KiB | 1,250 MiB/s | 250 MiB/s, all of it CPU time |
| the lock's time for one event on three streams, in `flood` | 5 to 7 µs | mostly 14 to 22 µs |
| the most that the lock lets through, by that | 140,000 to 200,000 a second | 45,000 to 70,000, before parsing (6 µs) and handing it over |

A node's stream thread took under a fifth of a core at about 25,000 a second, and what waited in the sockets was on the reader's side. So the recorder was most likely the slow part.
That is inferred: in the trials the machine was busy, the ledger stayed under 29,000 a second, and the old recorder passed twice (p99 117 and 121 ms).
A further run failed (p99 1,911 ms) only in the two seconds in which a profiler was being attached to the nodes, and says nothing.

`RecordFile` now writes on its own thread. Limits, workload and judge are the same, and an event is still timed once it has been read and parsed.
A trial of it in fresh memory passed (p99 175 ms). Then ten runs in a row passed: seeds 20270106 to 20270110, each with both kinds of stamp, with a p99 of 133 to 333 ms
and a longest delay of 815 ms. They overlapped, at load averages of 28 to 99, which slows the flood. **Ten runs on an idle machine have not been made.**

**The slow reports were the product's.** They always came 17 s into the flood: a racer counts as behind after 2 s, and a third node steps in 15 s later.
Its checker first borrows a checkpoint, and gave no account of its progress meanwhile, for which every report waited 500 ms. It now answers at once, which `RunCheckerTest` holds.
The guess that checkpoints caused them was wrong.

## Wrong guesses

- Four scenarios at a time on eight cores gave a load average of about 70 and a p50 delay of about 200 ms, against 21 ms
  for one at a time. Those timings said nothing about the product, but the elections that the overload caused
  are what exposed both `disk-full` bugs.
- `host-rebooted` first demanded every match of the restarted processes, and one was missed with `direct` stamps. The
  product was right. A new process's first intervals have Lamport times below those of the lost records, which
  might therefore have heard of their ends. The scenario now excuses its first half second.
- The audit first ran `verify` on every detection. That rereads the histories for each, and 826 of them took 85 s on a
  busy machine. For a while it verified one watch; since `verifying.md` it verifies all again.
- In `flood`, the other watches' p99 delay was 1,033 ms once detections came at over 30,000 a second. The ledger was
  on time, and the streams were behind it. The recorder was rewriting each event under one lock; without that, the same seed gave 169 ms. That may not have been
  the whole cause: [it came back](#the-check-after-the-last-fix).
- Waiting for a status with no problems, and not just for every copy, looked stricter. But two scenarios excuse delay until
  that wait ends, so a node slow to clear a problem earned a longer excuse. They now end the excuse once the copies are
  whole, and demand the clean status afterwards.
- `spread-rises` first raised the spread with 1,560 short-lived processes, a trigger that was then removed. Now a run must outgrow a
  busy checker, so the scenario has the checker interpreted and adds two loud processes. At first they only talked, and their
  histories stayed at 32 bytes. With a flag's change for each message, 200 a millisecond were still held, in larger batches; 800 are not.
- Eight scenarios at a time on 16 cores were too many: spread runs fall behind when starved, and then take longer
  to settle. `spread-rises` failed there too, most likely because a starved checker is by design no reason to spread.
- Three scenarios of one run failed on delay, with a p99 of 2.4 to 2.9 s. Their separate clusters had stalled at the same instants, to
  the millisecond, so the disk's syncs were blamed. But the applications' diaries ran on, and the recorders had not even sent a request in
  those gaps. One JVM records and judges all scenarios, and its serial collector stopped it while a judge ran: for 3.7 s in a
  repeat with a GC log, while a sync loop saw nothing. The audit now uses ZGC, and keeps that loop as a witness. Earlier delays with several
  jobs at a time, those above too, may include such pauses.
- `trimmed-long-pause` first had 200 and then 600 messages a millisecond behind the pause, and a retention of 6 s. At 600 the build from before
  the fix for long pauses passed it. With 1,200 and 3 s, that build failed twice in two runs, though on disk and not on delay: it had
  trimmed 12 and 36 MB of about 250.

## The first check of the new engine

These are with `--seed 20270108`, on a virtual machine of 32 cores that other work overloaded, mostly at a load average of 80 to 250.
`direct` played all scenarios but `ten-minutes-down`: at `6342d8f`, and the upgrades and those that missed a limit again at `e370d37` or just before it.
`vector` played 11 of them. No run had a false, doubled or retracted detection, or a false `never-held`. None missed a match, except where its watch named a gap.

| | `direct` | `vector` |
| --- | --- | --- |
| right answers | 78 of 78 | 11 of 11 |
| also within every limit, in some play | 76, of which 20 only when played again | 7 |

| scenario | the limit that it still missed |
| --- | --- |
| `flood` | a p99 of 9.8 s and 6.1 s, and a node of 1,640 MiB and 1,542 MiB. At a load average of about 20 (`a420730`, seed 897438), `direct` passed and `vector` had a p99 of 2.6 s |
| `spread-process-killed`; with `vector`, `medley` and `host-lost` | a probe call's p99.9 of 1.0 to 5.6 ms, once at a load average under 30 |
| with `vector`, `disk-full` and `all-disks-full`, each played once | a p99 of 1.3 s; a probe call's p99.9 of 1.5 ms |

Twice a paused node held detections up for 3 to 4 s, in `spread-node-paused` and `trimmed-node-paused`. The cause is not known, and both passed when played again.

## Closing the audit's holes

The audit ran at 8,000 messages a second, judged delay by a p99 alone, and left out several uses of watches and probes. These are the promises of the
README and the manual, and what held the product to each before.

| promise | before | now |
| --- | --- | --- |
| no false alarm; the earliest cut; never retracted; `never-held` only on whole history; late and never dropped | every scenario, at a light load | also at 1.5M messages a second, in the `full-` scenarios |
| the application never waits; memory is bounded | the same | the same. The load's shipper is measured too |
| no stall over 1 s while one node fails | nothing: a stall of 3 s touches under 1% of a scenario's detections | every detection of every scenario |
| time spent dead never counts; an unseen death is a gap | traces and the simulation | `while-alive`, `deaths`, `deaths-unseen` |
| a damaged stamp is a gap and causes no false alarm downstream | the simulation | `damaged-stamps`, `damaged-in-gap`, `damaged-host-lost` |
| re-arming drops nothing | unit tests | `rearmed` |
| threads share one order | the probe's tests | `threads` |
| runs are independent; another run's stamp is no damage; a deleted run's files go | unit tests | `several-runs` |
| what a release stored opens whole | whole runs | also a trimmed and a spread run |
| a gap is listed only where something is missing | only where no gap at all was due | for each process |

- **The full rate is `soak`, as a second run.** The oracle keeps a clock for every step, so it cannot judge 150M messages. A load of the audit's own would have had to copy
  the standard one. With two runs, the oracle judges the small one on loaded nodes, and the plants judge the large one.
- **Threads are judged by construction.** A diary would need a lock around each call, which hides the races that are in question. So each thread hands over keys of its own,
  and the answers hold in any interleaving.
- **Re-arming pauses the application.** A diary's time is some microseconds before the probe's. By estimate, one re-arming in 2,000 would fall between the two for some match.
- **A damaged stamp is an event in the truth too**, as a change of a flag that no watch names. Positions then agree, and clocks are checked as anywhere else.

### A review of the change to `upgrade-live`

`2377ef4` was not as strict as what it replaced. Before, old and new probes ran side by side and every answer had to be exact. The product gave that up when stamps
began to show their run, and the scenario was split to fit. That much follows the changelog. But `upgrade-mixed` also stopped checking interval numbers and clocks, for the whole run,
and nothing checked that the new probe reads the old stamps. Both checks are back, and pass.

### Wrong guesses

| what failed | why | what changed |
| --- | --- | --- |
| `damaged-in-gap`, `vector`: 90 matches of other hosts missed | once every stamp is tainted, any lost record may hold damage. The architecture page says so; the guarantees did not | the scenario excuses the whole outage, and the page has the exception |
| `trimmed-deaths`, `vector`: a stranger's gap | a process was dead for 8.3 s under a retention of 6 s, which is the documented case | that scenario has a retention of 15 s |
| `trimmed-upgrade-live`, `vector`: the same | on a crowded machine its six restarts took up to 11 s | the same |
| `every-copy-gone`: a gap "no process has declared the flag" | the new check for unfounded gaps refused it, but the declarations were lost too. Its advice, to check the spelling, misleads there | that scenario allows it |
| `spread-upgrade-live` never began | the release calls a share a lane | the wait takes both names |
| `spread-members-change`: a spare could not listen | another scenario had taken its ports, which looked free | scenarios reserve their ports |
| three jobs on eight cores, or two `full-` scenarios | a light scenario takes about 1.7 cores, and 4 while its nodes start. Two standard loads never caught up | two jobs, and a `full-` scenario counts as both |
| two judges of `flood` or `ten-minutes-down` at once | the kernel killed the audit on a machine of 32 GB, three times | they are played apart, and the judge keeps no note for a receive |

### What the wider audit found

The whole audit at `82dc4aa` (seed 20270201, three jobs on each machine of 8 cores) ended 147 plays, and 119 passed. No answer was wrong. Two broke the limit on a node's memory, and the others
a limit on time, or met the clash of ports. The other plays were lost when the kernel killed the audit, or were made on later commits. Subsets then followed the product.

| scenario | first seen | later |
| --- | --- | --- |
| `full-trimmed-node-killed` | `35f8330`: 5.1 cores with no fault, and stalls of up to 8.9 s | `5fd354b`: longest 328 ms. `2cf47d2`: 173 ms |
| `full-all-killed`, after 24 s down | `35f8330`: level 36 s after the restart, at 2.6 times the live rate | `5fd354b`: 40 s. `4e77d41`: 22 s. `2cf47d2`: within the allowance |
| the load's shipper, after a backlog | `35f8330`: 132 MiB | 137, 140, and 158 at `2cf47d2`. Within the limit at `5e90631`, in one play |
| a node in `ten-minutes-down` | `82dc4aa`, `vector`: 1,775 MiB | `6892a95`, `direct`: 1,383. `2cf47d2`: 2,842 |
| `trimmed-rearmed` | passed three times | `2cf47d2`: history was trimmed too young |

The early trim has a likely cause, found by reading. A base's age counted from the start of the try that made it, before the checkers were asked what they could spare.
A slow answer gives a cut that is younger than that by the wait.

## A check on crowded cores

Builds of 0.4.0 before `6899fc66` had 25 plays, all with `direct` stamps and `--seed 20270109`. Five passed, 16 missed a limit on time or rate, and four did not end.
None of the 21 that ended broke a promise on answers, stored history or memory. The other four were not judged. No play was repeated, and no other scenario was played.

They had ten cores of a virtual machine, beside a soak on its other cores. Two or three small plays ran at a time, and each full-rate play alone. The plays marked \* shared their cores with the whole test suite, and some others with a build or another test.
So most had less than [they need](../docs/audit.md#what-it-needs), and the limits on time were not established.

| passed | longest delay |
| --- | --- |
| `upgrade-finished`, from each of two builds of 0.3.0 | 0.5 s |
| `spread-node-paused` | 0.7 s |
| `paying-full-node-killed` | 0.7 s |
| `full-two-of-six-down` | 1.1 s |

| late | longest delay | also failed |
| --- | --- | --- |
| `revoked` \* | 1.3 s | probe calls took 2.0 ms at p99.9 |
| `repair-leaves` \* | 1.8 s | calls, 1.3 ms |
| `trimmed-repair-wiped` | 1.8 s | |
| `paying-process-killed` | 1.9 s | calls, 2.8 ms |
| `zone-lost` \* | 3.3 s | |
| `stand-in-wiped` \* | 2.3 s | calls, 1.8 ms |
| `upgrade-live`, from the same two builds | 10 s and 6.1 s, as every process restarted | |
| `paying-spread-members-change` | 8.3 s | calls, 1.3 ms |
| `paying-both-racers-killed` | 8.8 s | calls, 1.3 ms |
| `spread-zone-lost` | 10 s | |
| `paying-node-wiped` | 12 s | calls, 1.1 ms |
| `trimmed-rearmed` \* | 20 s | calls, just over 1 ms |
| `full-host-late` | 29 s | |
| `full-spread-node-killed` | 33 s | 1.37M messages a second, verdicts after 21 s, and the faults outlasted the load |
| `full-stand-in-wiped` | 320 s | 1.17M messages a second, calls of just over 1 ms, and the faults outlasted the load |

| did not end | what did not come within 300 s |
| --- | --- |
| `varied-trimmed-node-wiped` \*, `paying-trimmed-stand-in-wiped`, `paying-trimmed-all-killed` | A trim. Every node was still taking [evidence](../docs/retention.md#evidence). |
| `full-members-change` | A leader of the ledger, after the third change of members wiped a node. That was one of only two voters, since the newest member had no vote yet. |

An earlier build of this release, on eight crowded cores, passed both upgrades and gave no wrong answer. It was late in `full-heir-wiped`, `full-overload-joined`, `full-zone-lost` (5.8 s),
`full-members-change` (3.1 s and 5.4 s), `full-host-late` (24 s) and `full-repair-all-killed` (151 s).
Earlier plays of `varied-trimmed-node-wiped` and `trimmed-rearmed` had [unexplained gaps](../docs/known-issues.md#needless-gaps-and-weaker-proofs), which did not recur.

## The same check with enough cores

The question was which of those misses were the product's. [The results](#the-results-of-040-and-050) are of `88ff5608` and `2e454d88`, with seed 20270509. The upgrades were from `1fed7a1c` and `c4821ba0`.
Cores, seed and code all changed, so a pass does not say which of them helped.

- The four plays that had not ended passed, after the fixes to [leaves](bugs/leave-ends-before-the-spare-votes.md) and [evidence](evidence-in-batches.md). `full-stand-in-wiped` went from 320 s to 0.7 s.
- `full-host-late` still took 25 s to be level, where `fault.py` [takes 8 to 10 s](outages-in-step.md) on ten cores. The busiest node used 2.1 cores throughout, and the eight were about 85% busy. The difference was not explained.
- In `full-repair-all-killed` the six nodes were started again within 4 s, but no plant was reported for over 15 s. They then caught up at 1.3 to 2.4 times the live rate, on 6.4 cores.
- The two late plants of `full-spread-node-killed` were not traced. A new leader stood 0.2 s after the kill.

### A second reading of changed tests

| test | against what it replaced |
| --- | --- |
| `MissingHistoryTest` (`56a99e2e`) | Stricter: it demands exactly the tails that it used to ignore |
| `ManyNamesakesTest` (`56a99e2e`) | As strict. It drops only a reversal of keys that the watch cannot express |
| `ResumptionTest` (`ced60ce1`), `LeaveFixture` (`cf29d357`), `SilentServerTest` (`00b55790`) | As strict |
| `LauncherIT` (`f8540fad`) | As strict on locales, spaces and links. It runs a copy of the build, and `ArchiveIT` runs the archive |
| `NodeProcess` (`cf29d357`) | The same assertions, but looser on time: a node's start had to fit in the 30 s, and now has two minutes of its own |
| `PartitionOwnershipTest` (`234cbfe8`) | The same assertions on a narrower case: no close during a rebalance, and no limit on the wait for a stamp |
| `Holding.confirm` (`b5f06fec`) | Looser. Once any clock of a cut is a bound, each of its open `TWICE` holds may claim any `until`, even one with no unread tail. `WholeHistoryTest` still forbids bounds where no history is missing |

## The results of 0.4.0 and 0.5.0

Builds that led up to 0.5.0 had 30 plays on crowded cores, none at the full rate. Seventeen were of `18bc0203`, and all passed. Thirteen were upgrades
from 0.4.0 to `e7279628`, and nine passed. `upgrade-mixed` twice missed the limit on delay with `direct` stamps, and both plays of `upgrade-finished` found
[a bug](bugs/upgrade-changes-reported-ends.md) that is now mended.

Release 0.4.0 had 37 plays, all with `direct` stamps and `--seed 20270509`. **32 passed, and five missed the limit on delay.**
All ended, and none broke a promise on answers, stored history, memory, probe calls or the rate. No play was repeated, and no other scenario was played.

Each full-rate play had eight cores to itself, and the small ones ran two at a time on eight. The rest of the virtual machine's 32 cores were busy.
The build was `88ff5608`. The plays marked \* are of `2e454d88`, before two changes to catching up. They ran one at a time on seven cores, of which other work took about a third.

The delays are the longest that the scenario does not excuse.

| late | longest delay | what happened |
| --- | --- | --- |
| `full-host-late` | 12 s | The load was on time 25 s after its shipper woke, and the limit is 5 s. |
| `full-repair-all-killed` | 12 s | The load was on time 49 s after the kill, and 29 s were allowed. Its cores were 95% busy meanwhile. |
| `full-spread-node-killed` | 1.8 s | Two of 1,202 plants were late, just after the ledger's leader was killed. |
| `full-all-killed` | 1.7 s | Catching up took about 2 s longer than allowed. |
| `paying-all-killed` | 1.03 s | Three detections were late as the run began, before any fault. |

| passed | longest delay | limit |
| --- | --- | --- |
| `full-shipper-cut-off`, `paying-full-node-killed`, `full-members-change` | 0.2 to 0.4 s | 1 s |
| `paying-full-trimmed-node-wiped` | 0.6 s | 1 s |
| `full-zone-lost`, `full-stand-in-wiped` | 0.5 and 0.7 s | 2 s |
| `full-both-racers-killed`, `paying-both-racers-killed` | 4.7 and 2.7 s | 5 s |
| `zone-lost`, `spread-zone-lost` | 1.1 s | 2 s |
| `two-of-six-down` \*, `stand-in-wiped`, `paying-trimmed-stand-in-wiped` | 0.1 to 0.7 s | 2 s |
| `members-change`, `paying-spread-members-change` \*, `repair-leaves` \* | 0.4 to 0.6 s | 1 s |
| `paying-node-wiped`, `varied-trimmed-node-wiped`, `node-rolled-back`, `spread-node-paused` \* | 0.3 to 0.7 s | 1 s |
| `paying-trimmed-all-killed`, `spread-all-killed`, `chaos`, `spread-chaos` | 0.1 to 0.4 s | 1 s |
| `paying-shipper-killed`, `paying-process-killed` \*, `host-lost`, `spool-limit` | 0.1 to 0.3 s | 1 s |
| `revoked` \*, `trimmed-rearmed` \* | 0.1 and 0.3 s | 1 s |
| `upgrade-live`, from each of two builds of 0.3.0 | 0.1 and 0.7 s | 1 s |

A probe call took at most 133 µs at p99.9, and 47 ms at worst. A node's memory reached 1,417 MiB.
