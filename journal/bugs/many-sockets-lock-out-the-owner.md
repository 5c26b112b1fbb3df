# A program's own sockets locked the owner out of a cluster that had no credential

The tester of the fixes of members and access, a model, found it. It came with the fix that
[refuses other users](another-user-controls-cluster.md), and was never released.

**How it showed.** With 120,000 idle connections on the machine, a request took 9 s, `status` timed out, and a new shipper
never got through.

**Cause.** Each new connection waited for a reading of all of `/proc/net/tcp6`.

**Fix.** `SocketQuery` asks the kernel for the one socket, by `sock_diag` through JNA. For a connection that has gone,
Linux answers with any listener on its port. That answer counts as nobody.

**Cost.** The archive gains JNA, about 2 MB, under Apache 2.0.

**Still open.** The table is still read where the query cannot be made: on a kernel without `sock_diag`, on processors
other than x86-64 and AArch64, and in the JUnit extension unless the project has JNA.

**Test.** `LocalCallersTest.otherSocketsAreNotRead`.
`norAreTheyWithoutJna` is expected to fail.
