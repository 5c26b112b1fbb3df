# An accepted re-arming took the room of other watches

Found by the tester of `limits`, a model. [The charge for ended armings](rearming-kills-node.md) had caused it.

**Cause.** The limit on requests counted only globs and armings, and a node's admission counts cursors too. So the last re-armings made live watches wait.

**Fix.** A re-arming is held against all that open watches take.

That holds for a run with a retention. In any other, ended armings [get only what no watch needs](rearm-without-roster-stops-watch.md), and nothing is sized.
Sizing every open watch each time took seconds beside a run with thousands of globs, so `RunSizes` remembers the sizes.

**Test.** `ExpansionLimitTest.aRearmingLeavesOtherWatchesTheirCursors`.
