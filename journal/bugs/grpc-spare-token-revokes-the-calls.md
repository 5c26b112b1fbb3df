# A notice's spare token revoked its call's

Found by the tester of the adapters' newest fixes, a model. [A fix for one-time tokens](grpc-notice-spends-one-time-token.md) caused it. No release had it.

**How it showed.** The credentials logged in for each call, and the server took only the latest token. Every upload was `UNAUTHENTICATED`. And credentials that had no token for a notice made every run `incomplete`.

**Cause.** The spare was fetched before the call had left. And a stream with a spare never repeated its call's token.

**Fix.** Undone. To fetch the spare first would fail calls whose credentials give a thread's token away once.

**Left open then.** A notice asks for its token once the call has left, but the client cannot see when the server has checked the call. If the login is quicker than that check, the call is refused: 1 of 40 for the tester. To repeat the call's token first would spend one-time tokens.

**Cost.** What the spare had mended is open again.

**Test.** `CredentialsTest.aCallLeavesBeforeItsNoticeLogsInAndRevokesItsToken` and `credentialsMayHaveNoTokenForANotice`. `aNoticeDoesNotRevokeTheTokenOfACallThatIsCheckedLate` is expected to fail.

**Since.** [The notices are gone](../grpc-without-notices.md): `CredentialsTest.aTokenThatRevokesTheLastIsAskedForOnceForEachCall`.
