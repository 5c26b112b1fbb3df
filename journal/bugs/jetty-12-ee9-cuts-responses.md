# The filter threw on a committed response of Jetty 12.0.16

Found by the tester of `adapters`, a model.

**Cause.** That release's Servlet 5 environment makes the header fields read-only once they have left, and the filter renewed its stamp anyway.

**Fix.** That refusal is passed over.

**Test.** `JettyTest`, which the build also runs on that release. Three of its tests fail without the fix.
