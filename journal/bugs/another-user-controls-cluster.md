# Any user of the machine could control a cluster that had no credential

It was a known issue.

**How it showed.** After a plain `cluster up`, another user's `curl` deleted a run.

**Cause.** A node took loopback for proof that the caller was its owner, on all three ports.

**Fix.** A port with no credential looks up the other end of each connection in `/proc/net/tcp`, and serves only its own
user and root. A caller that has already hung up is refused, since Linux may list its socket as root's. The servers of
`run` and `open`, and a soak's agent, do the same.

**Cost.** Other users, and their shippers, need a cluster with a credential. Each new connection waits for a reading of
the table. That took about 8 ms for a Java caller, and twice that for one on IPv4, on a machine with 128 GB.

**Still open.** A caller does not check who listens. Another user can take the port of a node that is down.

**Tests.** `PortsTest.anotherUserOfTheMachineCannotDeleteARun`, `PortsTest.theOtherPortsHangUpOnAnotherUser` and
`LocalCallersTest`.
