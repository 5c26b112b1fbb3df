# Checking the hosts' clocks

## Problem

Watches with a limit on the wall clock trusted the hosts' clocks blindly. A host that was a second slow hid a real overlap, and the run ended `never-held`.
The checker now allows for a tolerance and for breaches. This page is about who finds the breaches. Four things had to hold:

1. The audit runs nodes whose clocks are hours apart, and that must change nothing.
2. Load and slow links must make no breach.
3. `soak` and the tests run many hosts on one machine, and must stay exact.
4. No verdict may come before the clocks are accounted for.

The choices below are argued. Only the chosen design was built.

## What a host is

| identity of a history's clock | why not |
| --- | --- |
| The host's name, which histories already had | Containers on one clock have different names. Cloned machines, and hosts under `faketime`, have one name and different clocks |
| The ledger lists each history's shipper | A commit for each process that starts, and every detection would wait for it |
| The ledger says that all hosts share a machine, and the tolerance is then 0 | A history of a new machine can reach a checker before the news of it does |
| The boot id alone | One shipper's clock can be faked, or stepped, and a breach must then apply to it and spare the pairs on another host |
| **The OPEN record has the boot id, the spool's inode, and the wall clock less the monotonic one** | Chosen: about 28 bytes a history, and the answer stays a function of the histories |

## What to compare with

| reference | why not |
| --- | --- |
| The wall clock of whichever store a shipper talks to | Fails the first demand. In a large cluster two hosts also share no store |
| The ledger: each shipper commits its offset, and the state machine compares | A node's clock drifts against them all, by up to 10 ms in 100 s. Offsets would have to be committed again and again, by a thousand hosts |
| The lag that stores already tell shippers | It is one way only, so it bounds nothing, and it travels behind pages |
| **The monotonic clocks of the first two nodes that answer** | Chosen. They compare in memory, and the ledger hears only of breaches, and of one account for each host at the finish |

Two, so that one can restart while the other still remembers a host that has left. If both forget, the accounts show it: the ledger joins hosts that name a common timekeeper or a common clock, and any that stay apart are a breach.

## Only what is proved

A round trip gives bounds that hold however slow or lopsided it is, and later trips narrow them. A breach needs two hosts' bounds to lie more than the tolerance apart.

The other choice was to demand proof that the clocks agree. Then a host 30 ms from the cluster could never meet the default, and a loaded machine would fail now and then.
The price is a limit. Take two executions: in one, two clocks agree and a host's route takes 15 ms each way; in the other, its clock is 14 ms fast and the route takes 29 ms out and 1 ms back. Every message bears the same times.

The same goes for a shipper's absence. A clock that is set and set back meanwhile, with no process opening in between, leaves the same files as one that was left alone while the processes were slower. A net step does show, with no new file:
every spool's header already had the wall clock less the monotonic one, to tell boots apart.

## What went wrong on the way

- The first plan had the timekeeper compute the bounds, from each question and the answer before it. Those are a second apart, so a clock that is being slewed would contradict itself for ever, and its host could never list. The shipper now computes them from one trip.
- If a timekeeper's machine is suspended, all offsets jump, but not in the same reading. One host's new reading beside another's old one looked like a difference. Readings from either side of a jump are not compared.
- In the test of a step of 20 s, the breach began 24 s earlier than it needed to. An answer had come between the step and the next look at the clock, and counted as proof of agreement at the new time. Each answer now looks for a step first.
- A backlog reaches a checker in milliseconds, and a breach takes a commit. So pages wait for the first comparison, for a second at most. That delays a run's first pages by one round trip and one tick.

## The default

10 ms is well above what NTP gives in a data centre, and a fifth of the shortest `WITHIN` in the manual. If it is too small for a site, the result is gaps that name the hosts, and no wrong answer.

## Tests

`ClockReadingTest`, `ClockWatchTest` (real watches and timekeepers, in simulated time), `ClockRulesTest` for the ledger, and `HostClocksTest` with real shippers. The simulation's spools have no clock, so its shippers check none.
