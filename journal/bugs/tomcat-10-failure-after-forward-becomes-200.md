# On Tomcat 10 the filter turned a 500 into a 200

Found by the tester of the connectors, a model.

**How it showed.** A servlet forwarded and then threw, and its client got 200. Jetty 11 also sent large files with no `Content-Length`.

**Cause.** Both containers treat a wrapped response differently. Tomcat 10 closes it after a forward, where it only suspends its own.

**Fix.** The wrapper looks at who asks for its writer or stream. For Tomcat's dispatcher it suspends the facade, and to Jetty's file server it gives Jetty's own stream. Behind a wrapper of the application's, the caller is that wrapper, so the container does what it would have done anyway.

**Not built.** Suspending when the filter's `FORWARD` dispatch returns would miss a forward by name. Tomcat's `suspendWrappedResponseAfterForward` would also change the answer for the application's own wrappers.

**Cost.** A look at one stack frame for each `getWriter` and `getOutputStream`. A file from Jetty 11 is not covered, and a connection that closes during it is no doubt.

**Test.** `ServletVerdicts.aFailureAfterAForwardHasTheStatusThatItWouldWithoutTheFilter` and `JettyTest.aLargeFileKeepsItsLength`, on the oldest containers.
