# An envelope took a request over a proxy's limit in a graceful shutdown

Found by the tester of the adapters' newest fixes, a model. [A fix for a gap](grpc-graceful-shutdown-makes-upload-a-gap.md) caused it.

**How it showed.** A gateway took 1 MiB, and the server behind it 4 MiB. One of them drained, and a stream then sent its first chunk of 1 MiB. The upload was `CANCELLED`.

**Cause.** Once notices failed, the client trusted the limit that the server had told, which says nothing of a proxy's. The same tester showed that chunks of 4 MiB still left a gap, since no notice had tried that size.

**Fix.** Undone: a failed call is worse than a gap. The server tells no limit, and the reflection that read it is gone.

**Cost.** The gap is back. And as in 0.3.0, an envelope can take a request over a server's limit that is not round.

**Test.** `DrainingServerTest.chunksThatFillALimitArriveAndRaiseNoFalseAlarm`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
