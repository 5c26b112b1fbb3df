# A flushed page was called covered although its end left later

Found by the tester of the clients, a model.

**How it showed.** On Tomcat 10, with compression or HTTP/2, a servlet declared its length, wrote, flushed and then lowered a flag. That gave a false alarm. With a writer, Tomcat 11 did so too.

**Cause.** Those bodies end with a mark, which leaves when the servlet returns.

**Fix.** A flush covers a body only if the request is HTTP/1 and has no `Accept-Encoding`. A write that exactly fills the buffer covers none.

**Cost.** Across hosts, such a flush for a client that accepts compression is a doubt, even if the container does not compress. On one host that hid races, and was [mended](servlet-accept-encoding-hides-race.md).

**Test.** `TomcatTest.aCompressedTextOfTheDeclaredLengthEndsOnlyWhenTheServletReturns`.
