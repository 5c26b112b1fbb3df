# Stamps for HTTP bodies, and for signals with no headers

An HTTP message has room for one stamp, ahead of its body. A flag that fell after the headers were fixed was a false alarm: between a body's pieces, after a long page on Tomcat,
before a closed connection or a container's own 500. At best the client counted it. Meanwhile 260 lines, with a walk of the stack, put off a body's stamp until the program read it,
and still could not do so for `sendAsync`.

## When a response is received

On arrival. A program that joins a future after it raised a flag, and one that learnt of the response through `allOf`, make the same calls to the adapter and leave the same records.
The first has an overlap that could have happened, and the second has none. Accepting early loses only the first, and never an overlap in real time. So the lazy stream, the stack walk and the second header went.

## A body's later pieces

| option | result |
| --- | --- |
| Frames in the body, or trailers | Not built. Frames corrupt a body behind a cache, and the JDK's server sends no trailers |
| A doubt for each response with a body | Not built. Correct programs would end `never-held`, but each predicted overlap behind any response would become a gap |
| A record at the sender, that its stamp went stale | Not built. It would serve other libraries and hosts too, but a match would have to wait for the sender's later history |
| The header says whether its stamp is the last. If not, later ones go on the board, and a miss is a doubt | Chosen. It is exact on one host, and an ordinary response needs neither |

The sender posts only when its stamp has changed, so the reader cannot know how many to expect, and takes the first missing id for the end. The first draft trusted that if the id before it was still there.
But the board's index drops entries by bucket, not in order: its own test allows 600 of the newest 60,000 to be gone. A lost last stamp would have been a false alarm. The board now says whether a bucket can have lost anything that new.

A streamed request is always a doubt. The board would need a wrapper around the publisher, for a rare path.

## Holding the headers

Before JDK 23 the server sends headers at once, so no stamp in them covers a body. The adapter held all of them for up to 100 ms, under a monitor, which a stream of events could feel.

| option | result |
| --- | --- |
| Hold none | Across hosts, every response with a body is a doubt on those JDKs |
| Hold only those of a declared length, for 10 ms at most | Built first, since a chunked response is the one whose client may wait for the headers. But a client in another library accepts only the headers' stamp, and got false alarms |
| Hold all until the body begins to leave, for 10 ms at most | Chosen. Later JDKs hold them by themselves, and a stream of events sends them with its first `flush`. A chunk of under 4 KiB leaves only at the close, so such a response is `covered` too |

**Cost.** A client in another library gets no stamp for a body that comes over 10 ms after its headers, where the limit was 100 ms. That was a false alarm, until the stamp itself came to say so.

## Peers in other libraries

Such a peer makes one call, `acceptText` of `cutwatch-stamp`, either before it reads the body or after. So the warning must be in that text, and must outlast the call.

| option | result |
| --- | --- |
| Hold the headers for 100 ms again | Not built. It only moves the edge, and delays more |
| Send `ff` there, and the true stamp in a second header | Not built. Even a flag that fell before the headers would be a gap. And a doubt covers only what ended before it, so a client that accepts first and reads later would keep its false alarm |
| Name the series in the text, and have the probe follow it on the board | Not built. It is exact only for Java on one host, needs a mark for each series' end, and needs the next row anyway |
| End the text in `~`. The probe accepts the stamp, and records a doubt before each later change and stamp | Chosen. The OpenTelemetry adapter had that mode already |

`aLateBodyIsADoubtToAClientInAnotherLibrary` was a detection in all four cases, and is now a gap. A flag that falls before the headers still ends `never-held`, and an overlap in real time is still detected.
Streamed requests have the mark too, for servers in other libraries. A probe of an earlier release takes the text for a damaged stamp.

**Cost.** After one such message, the peer's overlaps that only could have happened are gaps, for the rest of its life. No shorter time is sound: a client that has read the whole body, and one that reads its last byte an hour later, make the same calls.

## What the board did not replace

Reflection on Jetty 11's header fields was deleted, since a response names its series from the start, and an error or an include that freezes the headers then loses nothing on one host.
A trial in separate JVMs brought it back. It ran 336 responses of the JDK's server and 936 of each container against both this adapter and the earlier one: sizes, framings, compression, readers and the moment at which the flag fell.
Our own client had no false alarm, but one that accepts only `cutwatch-stamp` had 10 new ones on Jetty 11, even for a flag that fell before the include.

A wrong guess on the way: `setContentLength` marked the stamp as the last, though nothing had been written, and the include then froze that. `aWriteThatCommitsIsStamped` showed the false alarm on both old Jettys.

## What the board made needless

A listener from `startAsync` on, with which Jetty answered 500 to a servlet that threw. It is now added when the servlet returns normally. After a throw the filter only posts, which touches no response.

## What stays a limit

In each, two executions leave the same records.

| signal | the two executions |
| --- | --- |
| a timeout | The server lowered its flag before the client gave up, or would have done so after. No message passed in either |
| an answer with no stamp, first from its server | A stranger sent it, or an authenticator ahead of the adapter that had lowered a flag. A 500 is taken for the latter, since Jetty makes those by itself |
| a WebSocket's message; a connection that the JDK's client retries; what a filter or listener outside the adapter does last | The adapter gets no call, whether the signal came before the flag fell or after |
