# A length from before a forward made a compressed page covered

Found by the tester of the probes and adapters, a model.

**How it showed.** A false alarm on Jetty 12, where the body ended only at the servlet's return.

**Cause.** After a reset of its buffer, Jetty shows the length but no longer ends the response there.

**Fix.** Outside Tomcat, a body that can end with a mark is covered only by a length that was declared since the last reset, in the same dispatch.

**Cost.** Two walks of the stack for such a response.

**Test.** `JettyTest.aLengthFromBeforeAResetDoesNotEndACompressedBody`.
