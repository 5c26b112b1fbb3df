# A living Java process was sealed by a shipper that could not see it

Known from [the work on liveness](../liveness.md), and reproduced by the tester of `probes`, a model.

**Showed as** a false `never-held`. The probe had opened beside a shipper, and so made no socket. That shipper was replaced by one in a container, and the application then read its own spool, which drops its POSIX locks.

**Cause.** A claim that could not be judged counted as that of a dead process.

**Fix.** Such a history is now `UNKNOWN`: it is shipped, but not sealed or continued. A restart beside it starts its own history with a damaged stamp, since it may follow all that the other had heard.
To keep this rare, `cutwatch ship` in a container no longer names itself to probes. They then make the socket, and the next container's shipper can judge them.

A socket for every probe would be exact, but fails archivers on every host. A lease (`F_SETLEASE`) would be exact and invisible, but Java 17 cannot ask for one.

**Cost.** A Java process that opened beside a shipper on the host, and dies unclosed after the shipper has moved into a container, leaves "history not finished" until a shipper on the host runs again.
A spool has sockets in one more setup: a shipper and a probe in one container.

**Test.** `OwnSpoolTest.aProcessThatNobodyCanSeeIsNotTakenForDeadNorForAStranger`.
