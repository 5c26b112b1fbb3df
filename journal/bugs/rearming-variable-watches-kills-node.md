# Re-arming watches with variables still ran a node out of heap

Found by the tester of `limits`, a model. [The charge for ended armings](rearming-kills-node.md) had left it open.

**Cause.** Only a watch's globs were charged for each arming, and not its cursor in each process. One late history wakes all ended armings at once.

**Fix.** Cursors are charged in full.

**Cost.** With a retention, 1 GiB and 600 processes, one such watch still gets 1,000 re-armings, and 20 of them about 165 each. Then re-arming is refused. Without one, they [take turns](rearm-without-roster-stops-watch.md).

**Test.** `WatchSizesTest`.
