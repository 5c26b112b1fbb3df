# A Go handler's own context missed a cancellation

Found by the tester of the probes and adapters, a model.

**How it showed.** Just after a failed read, a derived context had no error, and 99 of 100 cancelled requests were committed.

**Cause.** The adapter's context had a channel of its own making, so a goroutine cancelled its children, later.

**Fix.** It is built on a standard context, which is cancelled before each read or write returns.

**Cost.** A few allocations for each request. `context.Cause` of a derived context no longer gives the cause that an outer middleware named.

**Test.** Go's `TestADerivedContextIsCancelledBeforeAFailedReadReturns`.
