# Text that a log's expression did not read

A log has no end marker, and ShiViz ignores text between matches. A missed event in the middle of a history showed as a
skipped count. A host's last events, or a whole host, left no trace: a last event logged at `WARN`, or the host `node-b`
under `\w+`, turned two holders of a lock into `never-held`.

## Options

| option | result |
| --- | --- |
| Refuse any text between matches | Not built. The public `ewd998` has over 1,000 such lines, and `records-fs` has events of several lines |
| Refuse any line with a JSON object | Not built. Events carry JSON of their own, and a log cut off by a crash is the one most worth checking |
| Make a gap of each unread line that has a clock | Chosen. Detections stand, and the stand-ins for skipped counts already make it sound |

A clock is told from other JSON by its shape (names with counts), and by a name that also stands beside it or by having
only known hosts. The first version gave the third execution of `ewd998` seven gaps: its initial state has a clock of
zeros, which names no event. With that left out, the thirteen valid public logs have no gap and keep their counts.

## Text with no clock

The reader then learnt to try unread lines on the flags' patterns, and to excuse those that looked harmless: an echo of the next event, a prefix
with as many words as the last one or the same kind of first character. Each excuse had a log that defeated it.
An echo and a message's second line have the same bytes, and so do a thread's name and other output before a prefix. One piece of noise passed for the usual
prefix, and hid the next. The events beside such a line were still played as read, so an unread release raised a false alarm.

| option | result |
| --- | --- |
| More excuses | Four rows of known issues had come from the last ones |
| A gap for any unread text that a pattern matches | Not built. It would also cover text of a third host, but a pattern that every event matches would give `ewd998` a gap for each of its 1,000 other lines |
| Unknown on every host of the file | Not built at first. One echo of a release would erase every holder's interval, at a cost of hosts times lines |
| A stand-in event, as for a skipped count | Not built. It forgets all flags of the host, and so loses matches on other keys |
| Try the text on the two events beside it, and compare with the flags as they are played | Chosen, and later [widened](#shared-consoles). Only the flag or key that would differ is unknown. An echo that changes nothing needs no excuse, and any other needs `--ignore` |

Patterns that match empty text were tried too at first, as the rule seemed to ask. But `^(?!SendMsg)` then matches each of the other lines of `ewd998`.

An unknown flag is played as false. The gap that records it is empty, so it hides no receive, and later matches stay provable. Only
a flag under `NOT` keeps its host in the gap until an event sets it.

Lines are now found from the event's own text, and not from the bounds of the match. An expression that ended in `\s*` had hidden an indented
line, and one that ended in `\n` a swallowed clock. With the text first, a clock that was taken for the next event's text had not been looked for at all.

A lost text and an empty one are the same to `(?<event>.*?)\s*`, so that is a gap. An expression with ` *` says that no line can be lost.

`LogPropertiesTest` parts random events from their text, and holds the result to a search of all cuts: 6,000 logs for each kind of stamp gave no false alarm and no false `never-held`.

## Shared consoles

Another model generated logs of a lock that two or three hosts pass on, correctly or not, in four formats. It damaged each once, in one of 18 ways, and compared the verdict with that of the clean log.
Four kinds of damage still gave wrong answers.

| damage | wrong | fix |
| --- | --- | --- |
| A line break is lost in a format of one line, so one event's text holds the next event | 23 and 6 of 240, in the two such formats | A clock in the text counts if its host's name is beside it, and it names an event that the log lacks, at most one past that host's last. So a quoted clock is no gap, nor is `lag of a {"a":300}` |
| A message's second line comes after other hosts' events | both a false `never-held` and a false alarm | The text is tried on each host's nearest event too. Only text that some pattern heeds is kept for that, so stack traces cost no more with many hosts |
| Two texts, and then two clocks | 1 of 240 | The first clock may have the second's text, so both events are missing |
| Noise is taken for an event's text, under `raise: '^(?!.*INFO)'` | 5 of 240 | Such a pattern says what an event lacks, so unread text that has it makes the flag unknown. The other lines of `ewd998` never have it |

Trying every host brought back the echo of one holder's release, which would erase the other holder's start. No event may raise and lower one flag, so that reading is left out.
The cost is that an echo of a raise now always needs `--ignore`, where it did only before another host's event. Echoes that nobody has excused also take time for each host:
40,000 of them among 50 hosts took 15 s of CPU, against 6.5 s, in one run on a busy machine. As many lines of stack traces took 5.7 s, against 5.8.

One limit stays. Under `^(?!INFO)`, the unread line `  WARN slow` after the event `INFO step:` raises nothing, though it would if the expression took it. Every line of noise matches such a pattern too.

## A last line without a line break

Programs end their lines, but editors and scripts often do not. At first the lack counted only if the last text was the start
of another event's, which [missed most cuts](bugs/log-cut-in-its-last-text.md). A file that ends inside an event's text now always has a gap.

## Patterns that match nothing

A pattern is refused
when the same pattern without a known slip (`PatternSlips`) does match. The correction is never applied, since `/api/`
may be meant as written.

A misspelt word and an error that never occurred give the same bytes, so [the user must say which it is](bugs/log-misspelt-pattern-never-held.md).

A pattern's escapes were once analysed for characters that NFC replaces, which missed those inside a range. Now the pattern is tried on the text as written too,
wherever NFC changes it, and is refused if the answers differ because of such a character. Counting that as a match would find `cafe` in a decomposed `café`.
