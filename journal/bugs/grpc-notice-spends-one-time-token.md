# A notice spent its call's one-time token

Found by the tester of the adapters' newest fixes, a model. [The fix for credentials that lost their caller](grpc-call-credentials-lose-their-caller.md) caused it. No release had it.

**How it showed.** Credentials made a fresh token for each call, and the server refused any that it had seen. In a run, up to a third of the uploads were `UNAUTHENTICATED`.

**Cause.** A notice repeated its call's token, and the server checked both at once. Sometimes the notice won.

**Fix.** A notice has a token of its own. At first it asked for one on its own thread, and repeated the call's if that was `UNAUTHENTICATED`. That still spent a one-time token that belongs to the caller's thread, and left a gap if the server said `PERMISSION_DENIED`, as the same tester showed.

Now a stream fetches a spare token wherever gRPC fetches the call's. Its first notice uses the spare, and a later one repeats it after either refusal. A stream's own token is never repeated.

**Cost.** The credentials are asked once for each notice, as in 0.3.0. If a token is both for one use and bound to the caller's thread, a notice that has to be sent again, as behind a load balancer, is refused. That is a gap, and the call goes on.

**Test.** `CredentialsTest.noOneTimeTokenIsUsedTwice`, `aNoticeThatOvertakesItsCallLeavesItsTokenAlone` and `aTokenMayBelongToTheCallersThread`.
