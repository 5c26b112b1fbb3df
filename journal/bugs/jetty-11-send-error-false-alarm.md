# Jetty 11 kept a stale stamp after `sendError`

Found by the tester of `adapters`, a model.

**How it showed.** A flag that fell after `sendError` was a false alarm.

**Cause.** Jetty 11 ignores `setHeader` from then on.

**Fix.** The stamp is put in the response's fields, by reflection.

**Cost.** Undertow is not tested. Its answer to an exception has no stamp, and is counted.

**Test.** `JettyTest`, which the build now also runs on Jetty 11.

**Later.** [The board took the place of that reflection](../http-stamps.md#what-the-board-made-needless). Across hosts it is a doubt.
