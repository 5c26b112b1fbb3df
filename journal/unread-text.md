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

## A last line without a line break

Programs end their lines, but editors and scripts often do not. At first the lack counted only if the last text was the start
of another event's, which [missed most cuts](bugs/log-cut-in-its-last-text.md). A file that ends inside an event's text now always has a gap.

## Patterns that match nothing

`raise: error` on a clean log matches nothing, and `never-held` is right, so that alone is no gap. A pattern is refused
when the same pattern without a known slip (`PatternSlips`) does match. The correction is never applied, since `/api/`
may be meant as written.
