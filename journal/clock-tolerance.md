# Judging by clocks that differ

## The problem

`WITHIN`, `FOR`, `WHILE ALIVE`, `--since` and re-arming compared two hosts' times as if they were exact. With one clock five minutes fast, an overlap at the same instant ended `never-held`.

## Where the tolerance goes

The index by key, the spans of `AT LEAST` and the trimming all prune by one latest start on one axis. A tolerance that depends on the pair of hosts does not fit that.

| option | outcome |
| --- | --- |
| Carry hosts through every fast path | Rejected. `Succession` retires a holder for all later newcomers, whose hosts it cannot know |
| Use the tolerance for every pair | Rejected. On one machine, every quick handover under `WITHIN 0ms` would be a gap |
| Prune by the widest margin, and judge what is left pair by pair | Chosen. `WallLimits` prunes and `Durations` judges. The cost is that intervals within 10 ms of a limit reach the elimination, on one machine too. That cost has not been measured |

With `AT LEAST`, a head that fails was simply left out of the next selection. That was complete only because the start that it failed against was the last one. Now it may be another, so the search also tries the head without that start.

## A breach

A time in a breach could have been taken to say nothing at all. But then no pruning is monotone: an end in a breach is not "too early" though later ends are. A breach covers every reading that any clock gave meanwhile, so a time in it still lies between its two ends.
Rounding an end up and a start down to those keeps every search monotone, and keeps answers about intervals that are far from the breach.

A breach is found after the checker has passed it, and perhaps dropped intervals by it.

| option | outcome |
| --- | --- |
| A gap for each watch that compares clocks | Rejected for kept history. A program whose handovers are all stamped would be `incomplete` for no reason |
| Remember what the clocks ruled out | Rejected. Whether the clock or a message ruled first differs between checkers, and asking both is what the pruning avoids |
| Check those watches again from their base | Chosen. The answer is then a function of the histories and the facts. It costs a pass over the run when a breach opens, and another when it closes |

Trimmed history cannot be checked again, so there the first option stands.

## What a process heard

A process that heard of a start was there at that start, on the starter's own clock. That was used only for deaths, and now settles any comparison that the clocks leave open.
It exposed a fault: a prelude ends with its process's last wall time, so a stamp with the cut's Lamport time seemed to have been sent that late. Within a death's tenth of a second that had gone unnoticed.

A base keeps no receives. So with `AT LEAST`, a checker that starts from one might have a gap, and a later cut, where one that ran through has such a proof. No test has shown that. One seed of 2,400 was put down to it, wrongly: see [the first opening](outages.md#the-first-opening).

## A clock that is set back

A process's times never fall, so after a step back of 30 s they stand still for that long. An overlap of 300 ms between two hosts then ended `never-held` under `FOR 100ms`, with the breach on record:
one interval seemed to have no length, and its end and its start, being of one host, compared exactly.

| option | outcome |
| --- | --- |
| Apply every breach within a host | Rejected. One slow host would turn the real overlaps of all others into gaps |
| Mark the breaches that have a step, and apply those within a host | Not built. A lone host's breach reaches back to the run's start, so one step of 20 ms would undo all that the clock had decided. It needs the step's own time and size in the ledger |
| In a match of several hosts, let no length fail in a breach | Chosen. It costs a gap for a short interval where the clocks merely differ |

That left a match within one host wrong: set back, `FOR` missed an overlap with no gap, and set forward, it was met too soon. So the second option was built after all, as a **jump** with its own stretch, size and hosts.

| choice | why |
| --- | --- |
| A jump is not a mark on a breach | Breaches of all hosts are joined, a lone host's reaches back to the run's start, and a clock that is set by less than the tolerance makes none, though its own host has no tolerance |
| It has a size | Rounding to the stretch's ends, as for a breach, misses an interval that starts before a jump of an hour and ends after it: both times are sound, and the length is not. And a jump of 20 ms in a shipper's absence of an hour would undo the whole hour |
| It widens both ways, whichever way the clock went | A probe follows the new setting up to 10 ms late, so even a jump forward can put two processes' times in the wrong order |
| It names the host as histories do | The machine alone would spoil every host of a `soak`. Only the clock of the time that is reckoned from matters, since the tolerance covers the way to the other clock |
| Pruning allows for every host's jumps | It has no host at hand, and must only be at least as wide as the judging |

The shipper looked at its clock ten times a second and shipped a hundred times, so a false detection would mostly have been stored before the jump was. It now looks before each batch.

`norOneOfASingleHost` gave the checker a breach with no host, and wanted a gap, while the test beside it wanted none under the same breach. No rule tells those apart but by a guess, so it now gives the jump that a shipper would.
`ClocksTest.withAClockThatIsSet` sets a clock in random executions, and judges by the true times. Its first seed found a further place: the time for which any process lived, by which an outage is counted, was still taken as exact.

## Takeovers

A successor that starts within the tolerance of a death cannot be told from an overlap. As a gap, that would fail every crash test of a quick lock between two machines. So the exception for a short unseen stretch is widened by the tolerance, and the report counts its uses.
It does not apply in a breach, where the error has no bound.

## The node's clock

A re-arming is timed on a node. With the tolerance always applied, a test on one machine that re-arms right after a match would get a gap. So it applies only to a match whose own processes span machines.

## Tests

`ClocksTest` shows the checker skewed times, and the oracle the true ones. Every detection must be true, every true match must be reported or be a gap or a counted takeover, and a watch that is loosened by twice the tolerance and still has no match must have no gap.
`DifferingClocksTest` has each boundary, to the millisecond, for all three kinds of matcher.
