# Call credentials did not see their caller

Found by the tester of `clients`, a model.

**How it showed.** With the user's token in a thread-local variable, every stream of requests was `UNAUTHENTICATED` in a run. With the token in gRPC's `Context`, every notice was refused, which left gaps.

**Cause.** A stream started on a timer's thread, and a notice ran in the root context.

**Fix.** A stream with call credentials starts on the caller's thread. A notice repeats the headers that its call left with. If they are refused, as when the token has expired, it asks the credentials again, in the call's context.

**Not taken.** Starting every stream at once. A short stream would then always need a notice, and so stall at a server's limit on streams. Credentials that belong to the channel are therefore still asked on the timer's thread.

**Cost.** A short stream with call credentials always needs a notice. A server sees one refused notice for an expired token.

**Test.** `CredentialsTest`.
