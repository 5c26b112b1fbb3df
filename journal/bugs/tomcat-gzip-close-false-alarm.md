# A compressed response that closes its connection was called covered

Found by the tester of users' tasks, a model, on real programs.

**How it showed.** A false alarm. A servlet in Tomcat closed its stream, then lowered a flag, and its client raised one once it had the whole answer.

**Cause.** Compression drops the length, and with `Connection: close` or HTTP/1.0 there are no chunks. So the body ends with the connection, after the servlet has returned. Only a flush allowed for that.

**Fix.** Every call that may end such a response makes its cover depend on the length that the client sees.

**Cost.** If it is not compressed after all, it is covered only if it was written in one call, and only for the Java and Go clients.

**Test.** `TomcatTest.soDoesOneThatClosesItsConnection`. HTTP/1.0 has no test, since the JDK's client cannot send it.
