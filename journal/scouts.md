# Scouts: staying on time while a host is late

## The problem

A checker that was behind got slower, and so stayed behind. With all three shippers paused for 30 s it recovered in 4 s. With one paused, it made no progress for minutes.
`replay DIRECTORY late-3` shows it with no cluster: one process in three ships nothing in the middle half of a recording. The standard load's 51M messages took 14 s when punctual, and had not finished after 100 s when late.

The watermark gave up on a silent history after half a second. That did harm twice. Each hand-off by way of the late host became a pending instance, to be settled by a search across the outage.
And when the host came back, its old holds met tracks that had moved on, so each was compared with every later holder of its key.

## Options

Only the last was built. The others were rejected by argument.

| option | outcome |
| --- | --- |
| Wait for the host | Cheap, but matches that it cannot affect are promised on time |
| Park a key at its first hand-off that cannot be decided | That is too late. If the late host held the key between two others, their hand-off is usually proved by some other chain. The key moves on, and the hold in between still comes out of order. So every key must wait |
| Park every key, and take one through its stretch early when it has an overlap | Overlaps fall mostly on hot keys, which have most of the changes. It would also need an overlap filter for each kind of watch |
| A second matcher that starts empty | It lacks interval numbers, and the intervals that ended before the outage |
| The watch waits, and a copy of it goes ahead | Chosen. It is the same for every kind of watch, and no verdict rests on the copy |

The copy is made by saving and loading the watch's state, on a fork of its scratch. A page is copied when the scout uses it or the watch changes it, so a scout costs nothing for the age of the run.

## What makes a scout cheap

Missing records can hide only what is older than the stamp that refers to them. So a start that has heard of an unread point is in no provable match with an earlier end, and the scout treats that pair as ordered. Its keys stay on the fast path.
It remembers for each process the latest such point, which answers most questions, and otherwise searches back until it meets one.

A pair that was passed over may be an instance's earliest match. So the scout's elimination starts from where it set out, and not from the newcomer.

Wrong guesses:

- The first scout kept its undecided instances, as a watch does. They were only the planted overlaps, but their retries took 76% of the CPU and the replay still did not finish. It now drops them, since the watch will come to them.
- `AT LEAST` was first left without the shortcut, for fear of its one detection. That cost 49 times the punctual effort in `LateHostTest`. With the sweep going back to the outset, it costs 1.8 times.
- The absentees were first only those that one round had waited for. A quiet process of the same host joins them later, so now any late history does that has not grown since the outset.

If one absentee comes back and another does not, a pair that was passed over may have become provable. The scout then starts again from the watch.
At first a host that merely paused while it returned looked the same, and the replay sent out five scouts in a row, each for a pass over the outage. So none started while late bytes waited to be read, nor within 5 s of the last bytes of a long outage. That rule was [too broad](#a-scout-that-was-kept-too-long).

## What each change gained

The standard load, 51M messages, with one process in three late for 17 s. Effort is the checker's own count of matching work for each message, and is 4.3 when all is punctual.
All figures are single runs on a shared machine, whose load average was 100 to 500 on 32 cores. So the effort counts for more than the seconds.

| after | effort | catching up |
| --- | --- | --- |
| before | | not in 100 s |
| scouts | 26.0 | 17 s on one thread |
| slabs built again ahead of the walk | 13.5 | 17 s |
| no new scout while the host returns | 8.9 | 13 s; 7.9 s on four threads |

The roofline is one more pass: 25M messages at the punctual 180 ns are 4.6 s on four threads, or 8 s for an outage of 30 s. So 5 s needs a cheaper or more parallel pass, whatever is done about lateness.

On three real nodes at 300,000 messages a second, a pause of 15 s now costs 2.9 s, for one shipper as for all three. It had cost 30 s for one.
At 1.5M, a pause of 30 s cost 38 s, with the nodes and the load on four cores, and every answer was right. The third node steps in meanwhile, and takes its part of those cores for nothing.

With 10,000 processes, looking at each waiting cursor at every step took 43% of the CPU during an outage. A held watch now looks only when the watermark has moved, and that is gone from the profile.

## Checking it

`ScoutsTest` holds hosts back for random stretches, with crashes, doubts, losses, trimming and split shares. It compares with the oracle and with a checker that has everything from the start.
The usual generated runs hardly reach a scout: 150 of them gave 23 of its detections, and one under `AT LEAST`. Locks that go by way of busy go-betweens give about two a run, and so the test has its own generator.
It fails if a scout does not go back to its outset for an instance without a count, or forgets the places of one that it inherited.

Two more wrong answers came to light.

- **A count reported a later match.** It waited at that match for a slow process, whose earlier start the scout then passed over. Only a proposal sent the sweep back to the outset, and there was none. Now every sweep of a scout begins there, unless it only resumes.
  This was found by reading. 1,500 generated runs missed it, so it has a scripted test.
- **A watch lacked a gap that its detection named.** The watch was to meet the gap when it caught up. But under `AT LEAST`, or after a base, it skips an instance that is reported.
  Deciding it again would not help a checker that takes over from a base meanwhile. So the scout hands such gaps to its watch as it reports.

## Restores and splits

A restored checker dropped every scout at its first step, since it takes 0.1 s to find the host late again. The scouts had been in the snapshot for nothing, and the test of that passed because it checked only the answer.
A scout now stays while its absentees have not grown. A pool's is saved too, with its members' stand-ins, and a scout narrows with its watch. A new watch does not join a pool that is held.
`LateHostTest.aScoutGoesOnWhereItWas` counts the work.

One case remains. When one of two late hosts returns, pairs that the scout passed over may have become provable, and only a new pass can find them.

## A scout that was kept too long

`DamageTest.historiesThatAreCutOff` with seed 20000000000006 missed matches that no fault touched, some within one process. Switching off the newest changes to scouts, the backlog and proofs did nothing, since the cause was older.
A dump of the idle checker showed it. One history was late, but the scouts still did without four. Three of those had come back whole, and a scout takes no change of an absentee.

The 5 s of waiting were the run's, not a host's. Once any history had been late for 5 s, each byte of any late history put off every new scout for 5 s more.
So beside a lost host, another's short pause made its matches 5 s late. Beside a host that stayed behind but kept shipping, no new scout ever came.

| option | outcome |
| --- | --- |
| A new scout at each change | It is the five passes above again |
| Count the 5 s for each host | Not built. A host that ships a little and is then lost still holds matches for 5 s, to save a pass of microseconds |
| Wait only while a host is on its way back, and then in proportion to the pass | Chosen |

A scout whose absentees have changed now gives way after 0.2 s, unless a host that has shipped since is still late. In that case it waits 10 µs for each event that the watch is behind, or until the old rule ends the wait.
The 10 µs are an estimate of ten times a pass, and were not tuned. A scout must have been level once before it gives way early, or a slow checker might start scouts and finish none.
`LateHostTest.AfterALongOutageOfTwoHosts` has both cases. The change was not timed on real nodes.

[Catching up](catching-up.md) has what was done next for the speed of the return.
