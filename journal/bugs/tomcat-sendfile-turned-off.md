# The servlet filter turns off Tomcat's sendfile

A known issue from the testing of the connectors, whose tester is a model.

**How it showed.** With compression on, a large static file was compressed in a run, and not without one.

**Cause.** Tomcat's own servlet uses sendfile only if the request and the response are not wrapped.

**Still open.** A filter or a listener may change a flag before the response ends, and only a wrapper sees when its parts leave.

**Tried and undone.** A request to that servlet for a file of over 48 KiB, in an application with no filter of its own, was stamped at once as covered, and passed on unwrapped. That guessed that Tomcat would use sendfile. It does not for two ranges, or with another `sendfileSize`. The last chunk then leaves after the program's request listeners have run, and the tester showed a false alarm. That is worse than another encoding.

**Tests.** `TomcatTest.suchAFileIsStamped` and `twoRangesOfItAreNotCoveredByThatStamp`. `aLargeFileHasTheEncodingThatItWouldWithoutTheFilter` is expected to fail.
