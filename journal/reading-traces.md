# Reading traces

## Problem

The trace format, as first specified, left some questions about traces open, and a trace can be a pipe of millions of lines.

## One pass, into columns

The roster, the refusal of bad input and the freeing of stamps all need the whole trace before it is
played. Reading the file twice rules out pipes, and a repeated message id can only be found by keeping
the ids anyway. So the trace is read once, into arrays of 24 bytes a line. With the ids and the
histories, a trace of 4.3 million lines (248 MB) peaked at 930 MiB resident. Reading was 44% of the
profile's samples, playing 24% and checking 28%.

The ids were four objects each, and growing the arrays left copies behind. Both now live in pieces of
`long`s, and the reader checks for repeated fields itself, where Jackson made a set for each line. Old and new
in turn, on a shared machine, with `measuring/benchmarks/make-trace.py 150 N` and `check-watches.yaml`:

| messages | old | new | resident, old and new |
| --- | --- | --- | --- |
| 150,000 | 2.0, 2.1, 2.2 s | 1.7, 2.0, 1.9 s | 240 and 210 MiB |
| 1,500,000 | 11.7, 12.1, 12.9 s | 9.3, 9.5, 9.2 s | 890 and 640 MiB |

A tiny trace takes 0.6 s either way. Huge pages and a smaller young generation gave no steady gain.

Since any message may be received never, late, twice or by anyone, every stamp is self-contained. With
`vector` that is up to 600 entries a message, which is why it takes over three times as long as
`direct` (see `launcher.md`).

## Open questions, and the answers chosen

| question | answer | why |
| --- | --- | --- |
| Which lines need `t` under `WITHIN`? | Those that change a flag of that watch, and one line of a process whose part holds from the start | Asking for it everywhere refuses good traces. Falling back on an earlier time would invent an answer |
| Is `is leader` a flag, without quotes? | Yes | In a JSON string of its own, it cannot mean anything else |
| Is `*` inside quotes a wildcard? | In an `ALL` term, yes; `\*` is a star | Otherwise `"worker pool *"` would match nothing |
| May `msg` be an integer? | Yes | Ids often are, and there is one way to read it |
| `--since` on a process with no `t`? | Refused | It was first let through, and gave `never-held`: no interval without a time can count |
| An empty watches file? | Refused | Exit status 0 would tell a CI job that something had been checked |

## A large ShiViz log

A log of 281 MB needed over 900 MB of heap: the bytes, a buffer and a string of the whole text, then
each event's text again. One pass over a stream would not do, since the choice of an execution comes
before its events, and a pipe cannot be read twice. So the text is kept in compressed blocks and searched
through a window, and an event keeps only what it does to the watched flags. In three runs side by side,
peak memory fell from 1.79-1.80 GB to 0.53-0.54, and the time rose from 19-23 s to 22-25.
