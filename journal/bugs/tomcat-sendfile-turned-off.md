# The servlet filter turned off Tomcat's sendfile

A known issue from the testing of the connectors, whose tester is a model.

**How it showed.** With compression on, a large static file was compressed in a run, and not without one.

**Cause.** Tomcat's own servlet uses sendfile only if the request and the response are not wrapped.

**Fix.** If that servlet has a request for a file of over 48 KiB, and the application has no filter of its own, none of the program's code can run. The response is then stamped at once, and passed on unwrapped.

**Still open.** Any other filter may change a flag and then send the headers, which only a wrapper sees. Unwrapped, that would be a false alarm, which is worse than another encoding.

**Cost.** In Tomcat, each GET looks up its servlet's class.

**Tests.** `TomcatTest.aLargeFileHasTheEncodingThatItWouldWithoutTheFilter` and `suchAFileIsStamped`. `soHasOneBehindAFilterOfThePrograms` is expected to fail.
