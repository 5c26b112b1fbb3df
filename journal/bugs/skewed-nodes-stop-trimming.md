# Nodes whose clocks differ stopped trimming, or trimmed too soon

Found by the audit's `skewed-trimmed-node-wiped`, with both kinds of stamp.

**How it showed.** With the nodes' clocks an hour apart, nothing was trimmed for 300 s after a node was wiped.

**Cause.** A base is dated by its maker's clock, and each node compared that with its own. One from a fast node put off the next base by the difference.
By the same code, a fast node takes a slow one's base for old at once, and trims what is younger than the retention.

**Fix.** Each node dates a base by when it first saw it (`BaseDates`).

**Cost.** A trim comes later by the time that its base took to make.

**Open.** A node that has just started keeps the makers' dates of the bases that it finds, or each restart would put off a trim by a whole retention. If its clock is fast, it can trim those too soon. So can a node whose clock jumps ahead.

**Tests.** `BaseDatesTest`, and that scenario.
