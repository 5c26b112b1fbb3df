# A half-written segment stayed until the next start

Found by the simulation, once other changes had moved its random draws.

**How it showed.** A write failed on a full disk, and so did the removal of its draft. The node kept that file after it had dropped its surplus copy.

**Cause.** Only a start looked for drafts. In that seed the removal met a simulated death, which the write's own failure suppressed, so it acted as a failed removal.

**Fix.** The next write removes such a draft first. It costs nothing.

**Test.** `SimulationTest`, seed 40000000000248.
