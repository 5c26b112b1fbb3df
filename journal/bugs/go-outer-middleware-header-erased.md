# The Go adapter erased a header that an outer middleware had added

A lead of the tester of users' tasks, a model. Only a test has shown it.

**How it showed.** A middleware outside the adapter set a header in its `WriteHeader`, and sent the headers later. That header was gone.

**Cause.** After it had passed on the headers as the handler fixed them, the adapter put back the handler's whole map, for the sake of its trailers.

**Fix.** It redoes only the handler's own later changes.

**Cost.** Each response whose headers were held back has them copied once more, and compared name by name. It was not measured.

**Test.** `TestAHeaderThatAnOuterMiddlewareAddsIsKept`.
