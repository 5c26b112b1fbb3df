# A Go handler did not see that its request was cancelled

Found by the tester of the outside systems, a model.

**How it showed.** A handler that polled `Done()` once committed 5 of 5 cancelled requests.

**Cause.** The first call made an open channel, which only a new goroutine closed.

**Fix.** `Done` itself passes on a cancellation that has already happened.

**Cost.** None.

**Test.** `TestTheFirstLookAtAContextShowsItsCancellation`.
