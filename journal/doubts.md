# A missing stamp is a gap only where a match depends on it

## The problem

A stamp that could not be read, or that an adapter knew to be lost, was wrong in both directions.

- It was a gap of every watch, even when stamps had ordered all intervals. So adapters went to great lengths to avoid one, with calls and waits of their own.
- It hid real overlaps. An end could match a later start only if it had heard of the damage by messages. In a one-way flow it never does: a minute after one lost stamp, an overlap of 59 s was not reported, even under `WITHIN 0ms`.

Two facts mend both. A missing message can only add matches, so it cannot make `never-held` false. And a message goes forward in real time, so a stamp tells of nothing that came after its receive.

## The rule

A **doubt** is a receive whose stamp is missing. It has a wall time. When some intervals would match by the records, the checker asks of each end whether it is after every doubt behind the other starts, by the wall clocks or by messages.
If so, they match. If not, the interval is passed over, and the watch has a gap that names the match.

That is the same as taking each doubt for a message from everything before it, which is how the oracle has it (`Doubts.mostOrdered`). `DoubtsTest` holds the checker to exactly that execution's matches,
and to a gap just where the execution with none of those messages has a different answer.

| option | verdict |
| --- | --- |
| A new rule for `acceptLost()`, and the old one for damaged bytes | The first plan, and the history format has an argument for it. But the checker knows the same of both: a message came, and its stamp is unknown. Two rules would be more code, and one stray byte from an outsider would still cost a run its verdict |
| **One rule for both** | Chosen. The price: the damage itself is no longer reported, so a run that mangles stamps where no watch cares looks healthy. And nothing may rely on a doubt to stand for lost changes of flags. A history that a restart passed over did, and now ends in a gap of its own |
| Add the missing edge afterwards, from a record at the sender | Exact, but an edge that is added late may go backward in Lamport time, on which every search stops. Not built |
| Report every match by the records, with a warning | A false alarm for each lost hand-over |

## What the clocks are trusted with

Before this, no detection of a plain watch rested on a wall clock. Now one may, once a stamp or a record is lost for good.

- **Late records are still waited for.** The clocks could decide at once, but waiting gives an answer that needs no clock.
- **A trace's times prove nothing**, since nobody checked the clocks of a log. There only messages clear a doubt.
- **Probes of one host had differed.** Each took its own offset from two readings, and a pause between those made it slow by up to 1.5 ms. With no tolerance on one host, that is a false alarm for a hand-over of 30 µs. Found by reading; a JVM's probes now share one clock, read in a bracket.
- **A gap's wall time can be too late.** A flag that is lowered after `close` is recorded as a gap by a later sealer, after the doubt that its stamp caused. Such an end counts from the event before it (`MissingStampsTest.aChangeAfterTheCloseRaisesNoFalseAlarm`).
- **A killed process's open interval waits** for the restart or the finish. A restart before the doubt may be unshipped. A shipper's word that the process is still down could end that wait, but `verify` has only the histories, and would call the detection unproven. Not built.

## A stamp as a sign of life

A start shortly after a killed process was last seen counts as a takeover, unless that process had heard of the start. A missing stamp may hide just that, and then the takeover would be a false `never-held`.
So the same question is asked the other way round: may the start be a hidden cause of the dead process's last point? If so, it has the gap of an unseen death.
The successor's own doubt is not in that past, so a crash test in which every acquire records one still ends `never-held`.

## Cost

A doubt costs the checker nothing until the records show a match, beyond an event and 16 bytes of index. The hard case is a lock whose hand-overs have no stamp.
Every earlier hold then looks like a match, and each rise went through them all again.

So a watch names 16 instances, or passes over 256 matches, and then has one gap for all further ones. From there on nothing is lost by not finding them, and a rise treats its doubts as messages, on the ordinary fast path.

The table has the checker's own count of effort for a turn, with microseconds in brackets. There are 100 keys under `lock[$k]@$x AND lock[$k]@$y`, and ten other messages for each turn.
The figures are from single runs of 10,000 to 20,000 turns on a busy machine, so the times say little.

| doubts | 20 holders | 600 holders, skipping only hidden intervals | 600 holders, doubts as messages |
| --- | --- | --- | --- |
| none | 143 (3 to 19) | 136 (7) | 135 |
| one beside every stamp | 147 (8) | 137 (9) | 136 (10) |
| in place of one stamp in 1,000 | 144 (5) | 532 (14) | 250 (24) |
| in place of one in 10 | 182 (8) | 28,106 (481) | 2,373 (50) |
| in place of all | 459 (12) | 87,272 (1,156) | 2,683 (79) |

The second column was my wrong guess: I had thought that the eliminations were the cost. Nearly all of it was in the searches by which a rise asks whether it follows each earlier holder, since a no costs far more than a yes.

What is left comes from rises that are later in real time but earlier in Lamport time. Under `AT LEAST 2` each of those starts a sweep over all 600 processes, so the last two rows there take about 1 ms a turn.
`MissingStampsTest` asserts that effort grows in step with the turns.

## With a retention

A prelude used to keep every damaged stamp, and nine receives for each pair of processes to say who had heard of them. At thousands of doubts a second neither fits.

It now keeps a history's first and last doubt, and no receive for them. Every tainted start is taken to follow all trimmed doubts. That is nearly free, because an end after them is cleared by the clocks.
It costs a needless gap only for an interval that is older than the trimmed history and still kept. A base of a tainted run can also be cut by Lamport time again, with one reading instead of two.

Two tests had played a retention over scripted histories, which no user can, and needed those receives. They now play live ones.

## Lost records

Records that were lost with a host have no wall time, but they came before any event that had heard of them. So the checker takes the start's last event before the end, by the clocks.
If all that is lost lies in that event's past, the end matches. An overlap in real time is the case in which that event is the start itself.

Any process's event would do, and would prove a little more. But finding one in each of 600 histories decodes old blocks of all, for every interval that is passed over, and the answer would depend on which histories had arrived.
For a cut of over six processes only the overlap itself is tried.

[What is left](bugs/healthy-hosts-match-missed-after-host-lost.md) is a predicted match whose end came before the lost records were last heard of. No record can decide that.

## What the property tests found

`AT LEAST` did without an interval as soon as one choice of processes left it unproved. But the doubt may lie behind only one of the other starts, and another choice has a match with that interval. It now also tries without that start.
This took a run of six times the usual seeds, so the scenario is kept as a test.

The open interval of a killed process could bring a needless gap. While any history was behind, such a process might have restarted, and I had taken that for a loss that is final. It now waits.

Random runs with kills never met a takeover that only a missing stamp could disprove, so that property passed with nothing to check until it counted its cases. It now has runs that are made for it.

`VerifyingDoubtsTest` shows `verify` the detections of a checker that ignores doubts and lost records. It must accept none that they could rule out.

## A gap under `AT LEAST` waits as a match does

A sweep named a doubtful choice as soon as it met one. A late history could then show a proved match that comes first, and a checker that had it from the start never got that far.
`ScoutsTest` had left these gaps out of its comparison. With them back in, seed 54 failed.

| option | why not, or why |
| --- | --- |
| Withdraw the gap when the match is reported | A gap that `status` or a base has shown would go away again |
| Name every doubtful choice, also after the match | There are exponentially many, and no answer depends on them |
| Stop the sweep at the choice until every process has got past it | Chosen. A match waits there already, so no detection is later for it. The gap comes about 0.1 s later |

Choices that lost history or the clocks leave open wait in the same way.

I then compared the gaps' words too, and seed 4 failed: a gap began with whichever of its intervals had the history that appeared first. They now go by name.

## The same gaps in any order of arrival

A gap blamed the first doubt that its search met, and a watch named the first 16 instances that it came to. `ArrivalOrderTest` gives two checkers the same histories, and failed at once.

| which doubt | verdict |
| --- | --- |
| None: name only the match | The user needs to know which receive to mend |
| The latest by the wall clock | It needs all of the starts' past, so a whole search and every late history |
| **A start's own, or else the latest by Lamport time** | Chosen. The first needs no search. The second needs only the records above that doubt. Once the lists are read it waits for nothing, since wording must not withhold a later match |

| which matches | verdict |
| --- | --- |
| Name none once there are too many | The worst runs would say the least |
| The 16 least by hash | The watch could never stop looking, at the cost in the table above |
| **The earliest by last start** | Chosen. `DoubtHorizon` is the start of the 17th instance or the 257th distinct match. Only later starts skip what doubts hide, and late history only moves it back |

Two things are left. Each part of a divided watch has its own 16 and its own horizon. And a detection that is stored before late history brings too many doubtful matches does not name the gap for the rest. To know that, it would have to wait for every host.
