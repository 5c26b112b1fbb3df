# A flag that fell between the headers and the body was a false alarm

Found by the tester of `adapters`, a model.

**How it showed.** A handler called `sendResponseHeaders`, let go, and wrote its answer.

**Cause.** The only stamp was taken in `sendResponseHeaders`.

**Fix.** The headers wait until the body begins to leave, and carry a second stamp, which the client accepts with the body. That left out a body in pieces: the client counted one from the JDK's server, and not one from a servlet.

**Not taken.** One later stamp would hide an overlap with a client that acts on the headers. Frames inside the body would corrupt it behind a cache or a proxy that reads it. A gap in place of the count would make a run incomplete for each handler that flushes before it closes, even one that stamps its pieces as the manual says.

**Cost.** Before JDK 23, the headers of a response whose body is late wait up to 100 ms.

**Test.** `ResponseBodyTest`.

**Later.** [Later pieces are stamped on the board](../http-stamps.md#a-bodys-later-pieces), or are doubts. Headers now wait for 10 ms at most.
