# Choosing among processes

## The problem

Three things asked a checker to choose processes, and it tried every choice.

- A correct semaphore of 10 permits, with 20 processes and 60 holds, never finished under a watch with 11 variables. Three variables over 600
  processes took over a minute for 3,000 holds. The search was one recursive call, so the run's other watches stood still meanwhile.
- `AT LEAST 301` of 600 has too many sets to list even when only one is to be reported.
- Ten rolling restarts of 600 processes with empty spools give 11^600 combinations. Past 64 there was a gap.

## Interchangeable variables

| option | outcome |
| --- | --- |
| bind them in one order only | not enough: 11 of 20 holders is still 167,960 sets for each rise |
| choose intervals, and bound each step by Dilworth's theorem | rejected: exact, but processes that never talk give one instance for every tuple of their intervals |
| choose tracks, and bound each step by the widest antichain of their intervals | chosen. The first bound is exact, so a correct semaphore costs one matching for each rise. Later bounds can pass in vain where a holder has several intervals |

The bound is causal only. The union of causal order and wall-clock distance is not transitive once clocks differ, so a chain cover of it
proves nothing. The wall clock gives a second, separate bound.

With the bound alone, 3,000 holds over 600 processes took 14.7 s in the checker's test, for the three variables and `AT LEAST 3` together. The barrier that
spares a lock's newcomer the earlier holders is the last start, which a semaphore's next holder has not heard of. With the last end
that the newcomer follows as the barrier, it took 0.7 s.

## `AT LEAST`

The match must be the same on every checker, and online. So there must be an order of matches, and a moment when no earlier one can still arrive.

| order | outcome |
| --- | --- |
| first found | rejected: it depends on which host's history came first |
| Lamport time of the last start | rejected: an idle process can raise its flag at a low time, however late, so nothing is reported before the finish |
| wall time of the last start | chosen: the shippers' sightings pass it in a tenth of a second. Where clocks disagree with causality, the sweep goes on through the match's past |

The price is that a host which is away delays the detection until it returns or is abandoned. A process that has not appeared cannot be waited for
without a roster, so there the ledger's first commit decides. A trace waits for its end.

The search assumes the best of all that is unknown, and the ordinary elimination judges its one answer. Searching by what is certain would
have lost transitivity, and with it the polynomial bound. A head that can never be proved is banned, and the search runs again.

A wrong guess: that a sweep could rely on having seen all earlier starts. A late restart or a new process can start an interval anywhere
in the order. So every start proposes its instance, and moves the sweep back if need be. Only the choice of match depends on the waiting.

## Names that are shared

One history for each name is a conjunction of disjunctions, which is NP-hard in general (Mittal and Garg, 2001). Moving a name on to its next history when
one runs dry is wrong: intervals that were dropped for the old history's starts may match the new one's. So each name is a demand for one
of its histories, in the same sweep. Nearly every start fails at once, on the name that failed last. Ten rolling restarts of 600 take 2 s in the checker's test.
Up to 64 combinations stay instances of their own, since detections are stored under those ids.

## `FOR`

`FOR d` is `WITHIN` of minus `d`. If every part holds from the start there is no latest start. Taking the condition as met would alarm at each
start-up. The last opening among the processes is not monotone, since a real start can come before it. The first opening is.

## What is still slow

- Groups that never talk, under a count that needs several of them: each start looks at all of the other groups' intervals, which is quadratic. A cover of the sweep's prefix has since ended that, up to where the count is first met.
  Garg's merging of `n` chains into `n - 1` is linear, but needs each process's next interval before it can go on.
- Several `AT LEAST` terms, or one with other terms, can backtrack. Like all work, that is done in slices.
