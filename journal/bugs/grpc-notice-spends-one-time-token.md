# A notice spent its call's one-time token

Found by the tester of the adapters' newest fixes, a model. [The fix for credentials that lost their caller](grpc-call-credentials-lose-their-caller.md) caused it. No release had it.

**How it showed.** Credentials made a fresh token for each call, and the server refused any that it had seen. In a run, up to a third of the uploads were `UNAUTHENTICATED`.

**Cause.** A notice repeated its call's token, and the server checked both at once. Sometimes the notice won.

**Fix.** A notice asks the credentials for a token of its own. Only if that is `UNAUTHENTICATED` does it repeat the call's.

**Left open then.** A token that is both for one use and bound to the caller's thread is still repeated, a round trip later. If the server has not checked the call by then, the call can be refused. Never repeating would make a gap of every stream whose credentials read a thread-local variable.

And if a server answers a missing token with `PERMISSION_DENIED`, such credentials do leave a gap, as the same tester showed. A server that authorises by method gives that answer to a good token, and a repeat could then fail any call with a one-time token, which is worse.

**Tried and undone.** A spare token for the notices, fetched along with the call's. It mended both, but [failed other calls](grpc-spare-token-revokes-the-calls.md).

**Cost.** The credentials are asked once for each notice, as in 0.3.0.

**Test.** `CredentialsTest.aNoticeDoesNotSpendTheCallsOneTimeToken`. `aOneTimeTokenMayBelongToTheCallersThread` and `aTokenMayBelongToTheCallersThreadThoughStrangersAreDenied` are expected to fail.

**Since.** [The notices are gone](../grpc-without-notices.md), so credentials are asked once for each call. All of `CredentialsTest` passes.
