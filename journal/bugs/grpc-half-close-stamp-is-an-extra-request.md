# A stamp was one more request, so an upload hung or was refused

Found by the tester of the adapters' newest fixes, a model. [An attempt to survive a graceful shutdown](grpc-graceful-shutdown-makes-upload-a-gap.md) caused it. No release had it.

**How it showed.** With no fault, an upload of three requests missed its deadline behind an interceptor that rations `ServerCall.request`. An interceptor outside the adapter counted four requests, and refused the upload as over its quota.

**Cause.** The stamp of a half-close went ahead in the stream, as a message. It needed credit, which a half-close does not, and was seen by whatever sits between the wire and the adapter. The stamp of a request of a round size did the same, so three kilobytes counted as seven requests.

**Fix.** Both are undone, and travel as before: in a notice, or in an envelope once the size is known to arrive. The adapter cannot see what wraps it, so no extra request is safe. The stack walk that guessed a handler's flow control and the reflection on gRPC's retry policy went with them.

**Cost.** The earlier bug is open again. A half-close waits a round trip for its notice.

**Test.** `ServersViewTest`.
