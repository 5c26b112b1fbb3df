# Thousands of literal keys delayed a watch's verdict by minutes

A known issue, which models had listed.

**How it showed.** The work for a watch of 3,000 terms with literal keys grew with the square of their number.

**Cause.** A report counts how often each term held. Each term with a literal key did that by its own scan of every process that had raised its flag.

**Fix.** `KeyCounts` scans each process once for all the watch's terms, and looks each change up.

**Cost.** None.

**Test.** `BoundedTurnsTest.theWorkOfCountingLiteralKeysGrowsWithTheirNumberAndNotItsSquare`.
