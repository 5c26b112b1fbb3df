# With `Accept-Encoding`, a servlet that answered, flushed and then let go was missed

Found by the tester of the fixes to the probes, a model. No release has it.

**How it showed.** On Tomcat 10.1 with compression off, 1 of 20 races was detected.

**Cause.** [An earlier fix](tomcat-flushed-page-ends-later.md) took every flushed page that might be compressed for not covered. The client then accepted the stamp that was posted at the servlet's return, for which it had not waited.

**Fix.** The filter names the length in `cutwatch-body`. The Java and Go clients take the response for covered if it arrives with that length and that stamp.

**Rejected.** Asking Tomcat whether compression is on: it also depends on the size, the type and the user agent. HTTP/2 is left as it is, since there the body's end does wait for the servlet's return.

**Cost.** Any other client, those of 0.4.0 included, still sees a marked stamp on such a page, and doubts.

**Test.** `ServletVerdicts.aFlushedPageThatCouldHaveBeenCompressedButWasNotShowsTheOverlap` and `TestAServletsFlushedPageIsNoDoubtIfItKeptItsLengthAndItsStamp`.
