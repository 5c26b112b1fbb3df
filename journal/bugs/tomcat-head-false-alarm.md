# On Tomcat, a long page that is dropped or compressed has a stale stamp

Found by a tester of the adapters, a model. 0.3.0 has it too.

**How it showed.** A `HEAD` reached a `doGet` that wrote 40,000 bytes and lowered a flag 1.5 s later. The client got the headers only then, yet the two were detected together. Status 204, status 304 and gzip do the same. A page within the response's buffer does not. Jetty 12.1 sends the headers at the write in all four cases, so there the overlap is real.

**Cause.** When the response's buffer overflows, `Http11OutputBuffer.commit` copies the headers to the socket's buffer, and does not flush it. An ordinary body pushes them out at once. One that is dropped or compressed does not fill that buffer, so they wait, already as bytes, until the request ends.

**Tried.** A flush after the write gets the headers to the client while the servlet still runs. That makes the overlap real, and so changes the program.

**Rejected.**

- Holding the body back changes `isCommitted()`, and lets later headers and errors through.
- Rewriting the socket's buffer means writing to a connection's private bytes by reflection, and a vector stamp can outgrow its place.
- A gap at each such response would spoil the runs of the many servlets that change no flag after they write.

**Fix.** Those headers say that their stamp is not the last. The filter [posts another](../http-stamps.md#a-bodys-later-pieces) when the servlet returns. Across hosts it is a doubt.

**Test.** `TomcatTest.theHeadOfALongPageIsStamped`, `aLongPageWhoseStatusHasNoBodyIsStamped` and `aLongPageThatCompressesWellIsStamped`.
