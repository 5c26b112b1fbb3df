# Who may do what

Found by reading the documents against the requirements; the readers were models. None of this was fixed then.
[Roles](../../docs/teams.md#credentials) and [a check of the caller's user](another-user-controls-cluster.md) have since been added.

| finding | judgement |
| --- | --- |
| One credential gives every right, never expires, and is needed on every host | Mending it takes roles, which is a feature. Viewers have a port and a password of their own |
| Adding a watch from the page, and Prometheus on the main port, need that credential | The same. Prometheus can use the viewers' port |
| Without a credential, any user of the machine controls a node | A hole on a shared machine, under the defaults. Checking the peer's user on loopback would shut out shippers and scrapers that run as other users, and making a credential would break every documented `curl`. `PortsTest.anotherUserOfTheMachineCannotDeleteARun` is expected to fail |
| Stamps are not authenticated | A bad stamp costs a run its `never-held`. A key in every process and a longer stamp would be a feature. `ForgedStampTest` is expected to fail |
