# A Java probe's socket can fail an archiver

A known limit of [the work on liveness](../liveness.md). It stays a limit. What follows is an argument, and no code was tried.

**Shows as** an error in a program that opens every file of a spool, if the probe saw no shipper on the host itself.

**Cause.** The socket tells a shipper in another container that the process lives.

**Why it stays.** Take two Java processes that have read their own spools, which drops their POSIX locks. One is then paused, and the other killed. With plain files only, a Java 17 shipper in another
container sees the same bytes and the same free locks. If it seals both, the first can end in a false `never-held`. If it seals neither, no killed process in a container is ever finished.

| another place for the socket | why not |
| --- | --- |
| Outside the spool, or in the abstract namespace | Containers share neither |
| Unlinked once it is bound | Nobody can connect to it |
| Made only when a shipper asks | A paused process cannot answer |

An open file description lock, as in Python, would mend it. That takes native code, or the foreign function API of Java 22.

**Test.** `OwnSpoolTest.withNoShipperOnlyAnOpenJavaProbeHasASocket`.
