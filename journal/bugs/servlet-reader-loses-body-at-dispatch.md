# The servlet filter dropped up to 8 KiB of a request's body

Found by the tester of the connectors, a model.

**How it showed.** A servlet read one line, dispatched, and found 195 of 1,000 rows.

**Cause.** Each dispatch put a new `BufferedReader` over the container's, and what the last had read ahead was gone.

**Fix.** `AcceptingReader` passes each call on and keeps nothing.

**Cost.** None.

**Test.** `ServletVerdicts.aReaderGoesOnAfterADispatch`.
