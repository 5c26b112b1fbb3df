# A node that restarted with no majority listed no other node

It was a known issue.

**How it showed.** All nodes were stopped, and one was started. Its `status` and metrics had only itself, so they did not
show that two nodes were down.

**Cause.** A node applies its log only once there is a leader. Until then it has only its snapshot.

**Fix.** Until it has caught up, the node surveys the members that it remembers from its last vote, or else the voters
and its `--peers`.

**Still open.** The hosts and runs that it shows meanwhile are those of its snapshot.

**Cost.** Until it has caught up, its `status` waits for nodes that are down.

**Tests.** `OperatorSurprisesTest.aNodeThatRestartsAloneStillListsItsPeers`.
