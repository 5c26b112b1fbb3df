# Outages, and clean exits

## The problem

Two verdicts misled, and both came from what the end of a life meant.

- The manual's own `ALL NOT primary@db-* FOR 30s` ended `never-held` after the primary had exited and nobody took over for ten minutes. Time spent dead never counted, so the one watch for an outage could not see the commonest outage.
- `WHILE ALIVE` excused a kill, but not a clean exit. One correct redeployment gave 80 false alarms.

The second was a matter of deleting a distinction: a life is over or it is not. A detection now says that it was made under that rule, so `verify` still holds older ones to theirs.

## What an outage is made of

| option | outcome |
| --- | --- |
| Make a death an event in the index | Rejected. It shifts every position, for all watches, and a history that has ended may still go on |
| Merge the intervals on both sides of a restart | Rejected. Numbers would differ between `FOR` and other watches, and a base counts intervals by the shape of a part, not by a watch's clauses |
| Let each interval last only until the restart | Rejected. A process that crashes every ten seconds and never leads would hide an outage of any length |
| Keep the intervals, and stretch only their wall times | Chosen. An interval that begins a life goes back to when its name last had the flag up. One that ends a life lasts until the name lives again |

Starts and ends still rise along a history, so the elimination needs no change. The one new interval is that of a final death with the flag up. It starts at the history's last position, and a later restart's interval takes its number.

Going back also settles namesakes. A replacement on another host has an interval "from the start". Taken literally, that covers all the time in which its predecessor led, and is a false alarm. It now starts where the predecessor's flag fell.
If both are in one cut, as `AT LEAST 2 NOT` allows, the later one starts at its own opening, or one name would count twice.
Nor does it go back through a namesake that ran beside an earlier life of its own. The first version did, and a seeded test found starts that fell along a history, by which the elimination could drop an interval that a later head needed.

A base had forgotten both things that this needs: the last change of a flag before a restart, and when each earlier life ended. A prelude now keeps them.

A trace's life ends at its last time before a restart. One sparse trace of a healthy failover, whose primary has no line for the minute before its restart, therefore became an outage. With one line of life it is none, and `OutagesTest` has both.

## When a live outage is certain

An outage rests on absence: no restart, and no namesake. The first idea was to count time by the sightings of the processes that live. But a primary that restarts while its own shipper is away would then be a false alarm, and those are never retracted.
So a shipper now says twice a second of each ended history that it has not grown, and an outage waits until every history has been heard of half a second past it, which covers the finding of a new spool.
A history that its host has listed as ended is not waited for, or a host that had left in good order would hold up every outage.

## Hosts that have shipped nothing

Histories speak only for the hosts that have one. That left two wrong answers. A name that came back on a host with no history yet was reported as an outage. And where the only living process was on such a host, the time did not count, and a true outage was ruled out for good.
The same held for a host whose histories had all ended and been listed, and for a new history that reached a checker over half a second after its host's older ones, which travel to other stores.

| option | outcome |
| --- | --- |
| Decide outages only at the finish | Rejected. The watch is meant to be live |
| An empty history for each host, to carry its heartbeat | Rejected. Stores, lists, reports and bases would each have to leave it out |
| Each idle host commits a heartbeat to the ledger | Rejected. With 300 hosts and 16 runs, that is thousands of commits a second while nothing happens |
| A roll call, when a checker needs one | Chosen. It costs one commit for each host, and only when an outage reaches its length or a life begins under such a watch |

The answer gives the host's time, and the histories that it has not named or listed before. The checker reads those before it decides. Calls are at least half a second apart, and none is made while the last is unanswered, so an absent host causes no traffic.
The roll is kept beside the run's facts, not in them: their version is in stored conclusions, and an old log must count it as it did.

A host may still be unknown to the cluster. So the checker notes the latest time for which it took the lives to be complete, and checks such watches again if an earlier birth turns up. A base notes which lives each of them knew, so that a life in a trimmed blackout is a gap.

What remains is a report that cannot be taken back. These two leave the same records, in the histories and in the ledger, for as long as the second host has no shipper:

1. The primary dies, and nobody takes over.
2. The primary dies, and a process of its name leads on a host that has not registered, and that the run does not name.

The first must be reported while it lasts, so the second is too.

## No wait for a raise

The half second for finding a new spool dates from before the roll call, and was most of an outage's delay. But a shipper lists its spools afresh before it answers, and every probe reads a raise's time only once its spool exists.
So an answer 10 ms after the outage's length names every namesake that could have ended it. Among 600 workers and 5,000 partitions, one play on three cores had a p99 of 0.17 s, where earlier ones had 0.68 to 0.81.

The half second stays where that argument does not hold: for a life's opening, which is timed before its spool exists; for the restart of an ended history; on a lost host; and in a run with no roll call.

## Time in which nothing lives

That is measured on one clock, over the lives of the whole run. The first version measured from the latest that the start could be, while each head was judged from its own host's view of the start.
The property test with skewed hosts found a false alarm in four steps: the dark time lay between the two. The measure now covers every place at which the start may lie.

## The first opening

Where no interval of a cut has a start, `FOR` counts from the first opening among the cut's processes. The search of `AT LEAST` left out a head that was too short, as if other partners could only ask more of it. But a partner that opened sooner asks less.

Seed 1212 of `ClocksTest.withAtLeast` showed two checkers with different cuts. The first guess was a receive that a base had dropped. Shrunk with its failure held fixed, the case had no receive at all: two heads failed together, each checker left out the one that it had indexed first, and one of those matched beside a third process.
With one clock and three processes, the same fault gave a wrong `never-held`, which `OutagesTest` now has.

So before such a head is left out, the search tries each other process as the opener, once. For a head that is plainly too short, only those that opened soon enough are tried. Leaving out partners one by one instead would have tried every subset. The cost with hundreds of processes has not been measured.

## Outages in late and damaged history

At four times the usual number of seeds, `DamageTest` and `MissingHistoryTest` failed: `NOT lock[17]@w-2 FOR 10us` was not reported although both records of `w-2` were in. The checker was waiting for the other hosts, and was right to.
These two leave the same records until every host has been heard from:

1. `w-2` opens with the flag down, and is the first of its name. Its interval has no start.
2. A namesake, whose history has yet to arrive, had the flag up until just before. The interval starts at that fall.

A detection gives that start and is never retracted. With a second term, the start can also decide whether there is a match, and an earlier namesake that never led can make a shorter, earlier interval long enough.
The two tests dated from before outages, and their scenarios seldom have `NOT` with `FOR`. They now excuse a match only if `UnheardLives` finds that such a life could change it, and only while history is still to come. Since an outage is judged by all processes of a name, that is any outage before the finish.
After a loss, `DamageTest` also excuses an outage whose time counts only because a process outside the cut lived. Leaving out every watch with `NOT` and `FOR` would have been shorter, but would have stopped testing them.

Giving `DamageTest` scenarios that are rich in outages then found two real faults, both with logs:

- A life that ended in a gap was taken to end at its last known time. A leader whose last events are missing from a log thus began a false outage. Such a life now has no known end.
- A host's life began at its first event that changed a flag or carried a message. Until then no process seemed alive, and a true outage ended `never-held`. It now begins at the host's first time.

## Tests

The oracle has its own `Downtime`, and so has `verify`. `WithOutages` gives the existing properties scenarios with short lives and watches with `NOT` and `FOR`: whole histories, kills, trimming, re-arming, `AT LEAST`, shared names, and random cuts for `verify`.
`OutagesTest` has the live cases, one for each row of the manual's table.

One seed of `LateWatchesTest` (878) looked like a false outage after a trim, and was a fault of the test. A process exited with its flag up, and the run went on for the watch's whole length, so the outage was real and the oracle had it too.
But to judge a number after a gap, the test looked the interval up among those that events make, where the one that a death starts is missing. It now looks among the intervals that count for the watch, which also refuses one that is too short or too early.
