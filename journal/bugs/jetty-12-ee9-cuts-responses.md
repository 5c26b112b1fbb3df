# The filter threw on a committed response of Jetty 12.0.16

Found by the tester of `adapters`, a model.

**Cause.** That release's Servlet 5 environment makes the header fields read-only once they have left, and the filter renewed its stamp anyway.

**Fix.** That refusal is passed over.

**Test.** None: the build has no such Jetty. The finder's script shows it.
