# Matches of healthy hosts are given up after another host loses records

Found by the audit, and shown again by the tester of `history`, a model. **Mended wherever the wall clocks can decide it; the rest is a limit.**

**How it showed.** With `direct` stamps: `a` held `x` and sent nothing. `b` heard from `c` and then held `x`. `c`'s host was lost with its records, and the match became a gap.
With `vector` stamps, the audit's `damaged-in-gap` missed 90 matches of other hosts while one host's spools were full, once any stamp of the run had been damaged.

## Vector stamps and a spool gap: mended

**Cause.** Once all are tainted, no stamp shows whether records that a gap dropped held more damage. So every end had to follow them.

**Fix.** The probe knows. Its SKIP now gives the first time at which the gap dropped a DAMAGE. Dropped records before that time are no suspect, for the checker or for `verify`.
Earlier probes wrote 0 there, which promises nothing, and earlier readers ignore it. The audit again excuses missing matches only from 3 s before the damage, and allows the others to be late.
With `direct` stamps the argument is not used, since a dropped receive may lead to another process's damage.

**Cost.** A few bytes in a tainted SKIP. The matches come when the gap's end is shipped.

**Test.** `DamageAndLossTest.withVectorStampsAGapThatDroppedNoDamageHidesNothing`, and the two after it.

## A lost host: mended where the clocks show the order

[Lost records come before whatever hears of them](../doubts.md#lost-records), in real time too. So the match is reported if `a`'s interval outlasted `b`'s start,
or any event of `b` by which `b` had heard of all that is lost. `LostSenderTest` has both, and the case that follows.

## A lost host, and an end before it was last heard of: a limit

These two executions leave the same records once `c`'s are lost, since a send writes nothing:

1. `a` raises and lowers `x`. `c` changes some flag five times, and sends to `b`, which raises `x`. The intervals match.
2. `a` raises and lowers `x`, and sends to `c`. `c` changes the flag twice, and sends to `b` at the same Lamport time. They do not match.

No checker can report the first without a false alarm in the second, so the gap stays. With `vector` stamps the same holds once `c` is tainted: its lost records may hold a damaged stamp from `a`.

More in the records does not mend it:

| addition | why not |
| --- | --- |
| `a` records its first stamp after each change | If `a` makes any stamp, nothing says who got it. If it makes none, the record's absence proves nothing while `a` lives: the record may be unshipped, and only wall clocks would say that `b`'s start came first |
| `a` says as it closes that it made no stamp since | That would pass this example. But a closed probe still stamps, as a server does that answers while it shuts down, so both executions can go on from that same record. Such a stamp would have to be damage, which taints the run in plain use to spare one match after a lost host |
| the seal says so, once `a` is dead | Sound, but only for a process that dies without closing, having sent nothing since its flag fell. Every stamp would write to the spool. Not built |
| `c`'s stamp says whom it had heard from | That is a `vector` stamp. For each of n processes `c` may or may not have heard of an end, which takes n bits, and a `direct` stamp has none free |
| the shipper adds something | `c`'s shipper is lost with it, and `a`'s knows no more than `a`'s history |

The same two executions show why a match waits while `c`'s shipper is only away (`SlowWatchesTest.aSenderWhoseShipperIsAwayDelaysNoMatchOfOthers`). There `a` lives on, so only the first and fourth rows apply.

The wall times are the same in both, too: `a`'s end comes before anything that `b` did after it heard from `c`. The case that first showed this fault is of that kind, and still ends with the gap.

**Test.** `LostSenderTest.aMatchThatTheyCouldRuleOutIsAGapAndNoAlarm` plays both executions.

## A process that starts after the loss: mended

With `direct` stamps, a new process begins at Lamport time 0, below the lost records, so they seemed able to carry its every end. Only wall clocks show that it started later.
This page used to say that a detection must not rest on those. It now may, since a run's clocks have a tolerance that its shippers check.

**Test.** `LostSenderTest.soIsAMatchWhoseEndCameAfterTheLostRecordsWereHeardOf`.

## With a retention: mended, but for one who heard only of old losses

[A prelude now says](trimmed-gap-hides-damage.md) what a gap held, and who heard how much of it. With `direct` stamps, and for a lost host, lost records in trimmed history were still taken to precede every later start.

**Fix.** The receives that a prelude keeps for damage already lead a search to those records. So only the losses whose news some prelude has dropped are taken to precede every start.

A prelude keeps eight such receives for each process, or losses that never stop would fill it. It now keeps the first too. So whoever follows any loss of a process is led to that process,
and a start that is not is in the clear (`UntracedLosses`). That costs one more receive for each such pair, a flag in format 4 of a base, and a search from the start. A base of an earlier format, and all that descend from it, stay as they were.

**A limit.** A start that follows one of the older losses is taken to follow them all. A late message can name any moment of its sender's trimmed history, so to be exact a prelude would need the time at which it heard of every loss.
A tainted start is still taken to follow all of them.

Two executions show it. In both, `p` has 16 gaps, a relay hears from it after each, and `b` at last accepts one old stamp of the relay, with the same Lamport time.
In one the relay had heard of only the first gap by that time. In the other it had heard of a later one, which held a stamp from `a`'s end. Once the relay's receives
are trimmed, the same records are left, and only the first has the match. An overlap in real time is reported in both.

**Tests.** `AfterABaseTest.aTrimmedGapThatNoStartHasHeardOfHidesNoMatch` and `aTrimmedGapThatAStartFollowsMayHideAnEnd`. For the first news: `norDoManyThatAnotherProcessHasHeardOf` and `aLateMessageFromBetweenManyTrimmedGapsMayBringAnEnd`.
For the limit: `soMayOneFromBeforeThemAll` and `noTrimmedGapHidesAnOverlapInRealTime`.
