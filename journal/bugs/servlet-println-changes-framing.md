# The filter changed the framing of Jetty's println

Found by the tester of the probes and adapters, a model.

**How it showed.** A page lost its `Content-Length`.

**Cause.** Jetty makes one write of `println`, and the filter's stream made two.

**Fix.** The stream passes the call on.

**Cost.** None.

**Test.** `ServletVerdicts.aPrintedLineIsFramedAsWithoutTheFilter`.
