# No detection was checked before it was committed

Found by a model that reviewed the design.

**How it showed.** With a planted bug that added 5 to each clock, a report said "heard 5 < until 2" and called that a match. The ledger also took a detection after a final `never-held` without a word.

**Cause.** Only `verify` looked at a proof, on request, and nothing can retract a detection.

**Fix.** `ProofCheck` holds each detection to its own clocks, to its watch's clauses and to its arming. One that fails becomes a gap. A detection after `never-held` is kept, and adds a gap. `status` shows either as a problem.

**Cost.** One more pass over each detection's clocks.

**Left open.** A clock that is too low passes. Only verifying against the history would catch it.

**Tests.** `ProofCheckTest` and `CaughtBugsTest`.
