# Re-arming

## The problem

Re-arming gave a watch a new id and a later `since`, and the ledger dropped all findings for the old id. An overlap that had
happened but was still in a spool, or in a checker's backlog, was then found by neither, and the watch could end `never-held`.

## Options

| option | outcome |
| --- | --- |
| Make the command wait until all history so far is checked | Not built. A shipper may be away for hours, and nobody knows of a process that has yet to be shipped |
| End the old arming at the new `since` | Not built. A `since` in the past would still lose a match whose last interval started after it, and one in the future would report what the user meant to skip |
| Leave the old arming running as it is | Not built. It would report the next overlap a second time, and each re-arming would cost one more watch for the rest of the run |
| **Keep the old arming, for matches whose intervals had all started by the moment of the command** | Chosen |

The rule tests only an instance's earliest match: wall times never step back within a history, so no later match starts sooner.
The answer is what a checker with no delay would have given, whenever the history arrives. That is also why an overlap that lasts across
the re-arming is reported for both armings. Without `since`, both times come from one reading of the node's clock, so nothing falls between them.

An ended arming can never be retired while the run lasts, since any host may yet ship history of its time. So it rests: without variables
it is done once a part can no longer start in time, and with variables it does no work while all that it has yet to see came too late.
It holds back trimming only for processes that have not got past its end. The ledger applies the same rule to what it is sent,
because a checker that is cut off has not heard of the re-arming.

When ended armings outgrow the heap, they [take turns](bugs/rearm-without-roster-stops-watch.md) in it.

## Trim gaps

A gap for trimmed history that is all older than an arming's `since` is no gap of that arming. It used to be dropped from the earlier armings too,
so that a long run could end `never-held` after one stranger. That [gave a false `never-held`](bugs/never-held-after-rearm-hides-strangers-match.md).
