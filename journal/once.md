# ONCE

**The problem.** A restart lowers every flag. So "handled before it was committed" fired on a correct program, "started
and never finished" was `never-held` for a job that was stuck for good, and the recipes for fencing, replicas and votes
needed a second probe with a UUID in its name. That probe has no stamps, so it could not say "before" at all.

## A term with ONCE is an interval of its own

| option | what it would take | result |
| --- | --- | --- |
| A derived flag within the local part, as a gauge's comparison is | Restarts and gaps split every part, so each place that reads a split, numbers an interval or counts one in a base would have to ask whether the part has only such flags. A part is on one history, but `NOT ONCE` needs all histories of a name, and `ONCE` any. | Not built. |
| An interval of its own, like a hold under `TWICE` | A cut may have several entries for a process, which holds had brought already. The number is always 1, and bases count nothing. | Built. |

Both give the same verdicts where no name is shared. With the second, `NOT ONCE` is one head for each history of the
name, and every hazard of the elimination applies to it unchanged: missing records, doubts, unsent stamps and clocks.

**Shared names.** `ONCE voted[$t,$x]@$p AND ONCE voted[$t,$y]@$p` must find a voter that comes back on another host. We
thought of copying each rise to all namesakes, which costs keys times namesakes, and of putting the name into the key,
which would have made `$a` and `$b` miss two processes of one name. Each such term gets a hidden variable instead
(`Proxies`), tied to the written one by name.

**Counts** do not use the sweep of `AT LEAST`. The options of `AT MOST n ONCE` have no starts, and those of
`AT LEAST n ONCE` no ends, so each can be judged alone beside the other heads. That fails if both are in one watch, or
if several local parts could each make room for a different option, and so those are refused. The price is that a count
reports the first members that are proved, and not the same on every checker.

**Retention.** A prelude keeps each key's first rise and the fall after it. That needs no new format, and `verify` reads
it as it reads any prelude. But every base writes all of it again. The layered tables of `TWICE` would write only what is
new. They were not used, since a matcher would then need a second way to learn of a rise, in joins too.

## How it was tested

`OnceOracle` tries every binding, every choice of namesakes and every combination of intervals, by full vector clocks.
`CrossingsTest` holds the checker to it with restarts, kills, namesakes, every clause, late watches, re-arming, trims and
split shares. `OnceAmidFaultsTest` adds doubts, full spools, lost histories and lost hosts. At twelve times their usual
seeds they found one wrong answer: in a played trace, `NOT ONCE` ignored a namesake whose whole history was lost.
