# On JDK 25, a flag that fell between a body's `write` and `close` was a false alarm

Found by the tester of `clients`, a model.

**Cause.** A body of a fixed length was stamped at its first write. Since JDK 23 the server keeps it in a buffer of 8 KiB, until it is flushed or closed.

**Fix.** On those JDKs the adapter keeps as much, for chunked bodies too, and stamps the body as it lets go.

**Cost.** A copy of up to 8 KiB. The headers share the server's buffer, so the start of a body just short of that size may leave later than it would.

**Test.** `ResponseBodyTest.aBodyThatALaterServerBuffersIsStampedAsItIsClosed`.
