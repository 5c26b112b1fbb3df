# A discarded write counted as the whole body

Found by the tester of the probes and adapters, a model.

**How it showed.** A flush of the headers alone said `covered`, and there was a false alarm.

**Cause.** The last write's length survived a reset or a forward.

**Fix.** A reset forgets it. Jetty resets unseen in a forward, but never keeps a whole body for a flush, so only in Tomcat can a flush be covered.

**Cost.** None known.

**Test.** `ServletVerdicts.aDiscardedWriteIsNotTheBody`.
