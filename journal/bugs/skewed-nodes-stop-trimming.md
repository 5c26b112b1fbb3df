# Nodes whose clocks differ stopped trimming, or trimmed too soon

Found by the audit's `skewed-trimmed-node-wiped`, with both kinds of stamp.

**How it showed.** With the nodes' clocks an hour apart, nothing was trimmed for 300 s after a node was wiped.

**Cause.** A base is dated by its maker's clock, and each node compared that with its own. One from a fast node put off the next base by the difference.
By the same code, a fast node takes a slow one's base for old at once, and trims what is younger than the retention.

**Fix.** Each node dates a base by when it first saw it (`BaseAges`).

The first fix took that date from the node's wall clock, and kept the makers' dates of the bases that it found as it started. A model that read it saw two faults, which tests then showed:
a node that started with a fast clock, or whose clock jumped ahead, trimmed at once, and one whose clock jumped back stopped trimming. Ages now come from the steady clock alone.
They are saved every 2 s, or a node that restarts more often than the retention would never trim.

**Cost.** A trim comes later by the time that its base took to make. Time for which a node is down does not count on that node, and the first trim after an upgrade waits a whole retention.

**Tests.** `RetainerTest`, and that scenario.
