# A probe for Go

## Problem

Much distributed software is written in Go, which had no probe. It had to use the standard library alone, allocate nothing in a call, and write what the shipper already reads.
All figures are from four cores of a shared 32-core machine with a load average of 60 or more, with Go 1.19.

## NFC without a normaliser

Names and keys are compared in the NFC of Unicode 13. Go's normaliser is in `golang.org/x/text`, and the standard library's copy cannot be imported.

| option | result |
| --- | --- |
| Store the text as it is | Not built. A key in two forms would be two keys, and a double lock would end `never-held` |
| Normalise in the checker | Not built. The probe must know which raise is a repeat, and run names are hashed in NFC |
| Make any text with a combining mark a gap | Not built. Most Hindi and Thai words have one |
| **A table of 30 KB, and 150 lines** | Chosen. The version is fixed, so the table never changes. It is parsed at the first character from U+0300 on |

`GoProbeTest` compares it with JDK 17 on every character in three settings, and on 300,000 random words of marks and their bases.

## The order of calls

A stamp reads one atomic word. Changes and receives take a `sync.Mutex`. With 64 goroutines that do nothing but change flags (`go test -bench Crowd`), three runs each:

| lock | ns a call | p99, µs | p99.9, ms |
| --- | --- | --- | --- |
| **the mutex** | 305-333 | 4-8 | 4.5-5.1 |
| 20,000 tries first | 678-987 | 678-2,100 | 5.8-7.5 |
| 100 tries first, with pauses | 585-740 | 15-24 | 4.1-15 |

The guess was that a parked goroutine loses its processor, so that spinning would cut the tail. It did not, as [in Java](racing-calls.md): the tail is there whenever a holder is descheduled.
Java's proposals would remove it. They were not built: they need lock-free tables for keys, peers and holds, where Go's maps now serve.

## The clock

`time.Now` reads two clocks. `syscall.Gettimeofday` reads one, and took a change from 124-137 ns to 89-110. Only on amd64 is it no system call, so only there is it used.

## Holds

A hold that is a pointer allocates. One that is only a flag and a key cannot tell a second `Release`, as from a `defer` after an early one, and would end another goroutine's hold.
So a hold is a value with a place and a generation in a table. A plain raise counts as one more hold.

The probe forgets plain raises beyond 32,768 keys. The last release of such a flag's key might then lower a key that is still set, so the first one is a gap.

## When a response is stamped

`net/http` fixes the headers at the first `Write`, but sends nothing until the handler returns or has written 2 KiB. The usual Go handler releases in a `defer`, between the two.
A stamp at `Write` would make each of those a doubt. So the adapter keeps what the server would have kept, and stamps last. Keeping more would cover longer pages, but would delay them.
The test compares all that a client sees with and without the adapter, in HTTP/1 and HTTP/2.

A server learns of a cancellation through a channel, where no code can record a doubt first. The adapter gives the handler a channel of its own, and starts a goroutine for it only if `Done` is called.

## What the format's page lacked

The Python and Java sources had to supply these, which the page now has: a seal's records are committed together; a close in a gap writes SKIP but no RESUME; a restart after a late receive is unborn; opening clears **ending**.
It also had no rule for bytes that are not UTF-8.
