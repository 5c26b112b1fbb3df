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
