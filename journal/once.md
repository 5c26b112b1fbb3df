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

**Gauges.** `ONCE depth > 5` is `ONCE` of the derived flag that the comparison already has.

**Work that never finishes.** Under `FOR 5m`, every started job is a proposal that can be no match for five minutes.
So proposals wait in queues, and get a brief look at growing ages (`Postponements`). Keeping a refuted rise out of the
index, and putting off the first look, took the effort for a change from 59 to 46.

## A group is the starts of its earliest match

The cuts at which a conjunction holds have a least one. So `ONCE (A AND B)` holds at a cut exactly if that cut includes
the starts of the earliest match of `A AND B`. The group is eliminated by itself, and its starts then stand beside the
other terms as intervals that never end. `verify` needs no new kind of proof.

A rise at any later time may need a match of any age, under a binding that nobody has asked about yet. To trim, a base
would have to keep every binding's earliest match. That is not built, so such a watch holds trimming back.

## What it costs

`measuring/benchmarks/forms NAME processes 50000 100 2`: 600 processes and about 100,000 changes a second, three runs on
four reserved cores of a machine whose load was 111. The time is one thread's in matching, in ns a change.

| form | effort | run 1 | run 2 | run 3 | median, as a multiple of the lock's |
| --- | --- | --- | --- | --- | --- |
| `lock` | 36 | 594 | 706 | 612 | |
| `unpaid` | 40 | 472 | 417 | 504 | 0.8 |
| `stuck-anywhere` | 46 | 720 | 659 | 655 | 1.1 |
| `once-one-store` | 22 | 707 | 718 | 696 | 1.2 |
| `stuck` | 46 | 784 | 809 | 1,108 | 1.3 |
| `once-voted` | 52 | 1,059 | 1,070 | 1,085 | **1.7** |
| `stale-read` | 37 | 1,137 | 1,421 | 1,224 | **2.0** |
| `once-group` | 58 | 1,347 | 1,304 | 1,272 | **2.1** |

The target is 1.5. Three more forms ran once, for 4 s, on an earlier build whose lock took 498: `once-quorum` **1,086**,
`once-fencing` **3,671** and `once-diverged` **5,602**. Without `ONCE`, the last two took 3,788 and 4,096, so most of
that is the comparing of keys' parts. In that run `unpaid` took 820 and `stuck` 953, and `stuck-anywhere` gave up at the
finish, when it made an instance of every job that was still waiting. It no longer does.

**What a base costs.** Twenty scripted processes marked 125,000 new keys between bases, under `ONCE paid[$k]@$a AND ONCE paid[$k]@$b`. This is one run, of thread CPU on a crowded machine.

| keys so far | 250,000 | 500,000 | 1,000,000 | 2,000,000 |
| --- | --- | --- | --- | --- |
| MB of the base | 5.0 | 10.1 | 20.3 | 40.8 |
| s to make it | 0.21 | 0.33 | 0.64 | 1.35 |

Without `ONCE`, a base took 2 MB and about 0.1 s throughout, and 10 MB when it merged counts. So the fleet's 37,500 keys a second would make bases of 2.7 GB after an hour.

Age is otherwise bounded only by counted effort, in `EveryFormEffortTest`. No live run at the full rate, and no long one with a
retention, has had a watch with `ONCE`.

## How it was tested

`OnceOracle` tries every binding, every choice of namesakes and every combination of intervals, by full vector clocks.
`CrossingsTest` holds the checker to it with restarts, kills, namesakes, every clause, late watches, re-arming, trims and
split shares. `OnceAmidFaultsTest` adds doubts, full spools, lost histories and lost hosts. At twelve times their usual
seeds they found one wrong answer: in a played trace, `NOT ONCE` ignored a namesake whose whole history was lost.
Groups brought three more. Two bindings of a group could share an instance's id, and so be reported with the wrong
values. `verify` refuted right detections where a group named a namesake, and where an interval that began with a death
stood beside `NOT ONCE` under vector stamps.
