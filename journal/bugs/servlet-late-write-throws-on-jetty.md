# On Jetty, a write to an ended response threw

Found by the tester of `clients`, a model.

**How it showed.** A broadcaster of server-sent events drops a subscriber whose writer reports an error. In a run, the first timeout killed the broadcaster with an `IllegalStateException`.

**Cause.** Before each write the filter asks whether the response is committed, which throws once Jetty has recycled it.

**Fix.** A response that can no longer be asked needs no stamp, and the write goes on to the container.

**Not taken.** Stopping at `onComplete`. Tomcat still sends what a listener writes there, and a response that was never asynchronous has no such event.

**Cost.** None.

**Test.** `JettyTest.aWriterWhoseResponseHasEndedOnlyReportsAnError`.
