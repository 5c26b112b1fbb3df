# On a log, a second watch took away the first one's detection

Found by the tester of watch forms, a model.

**How it showed.** A program never took its lock, so `raise` matched nothing. `writing@a AND NOT locked@a` was detected
alone, and `incomplete` once the file also had `locked@a AND locked@b`. A `lower` that matched nothing likewise gave a gap
to every watch.

**Cause.** The [fix for misspelt patterns](log-misspelt-pattern-never-held.md) spoke through things that all watches
share. It left the flag undeclared, or put a gap in the host's history.

**Fix.** The flag is declared, and so is a marker that says which of its patterns matched nothing. The checker gives a gap
to each watch with a term that needs that pattern, and to no other.

**Cost.** None. A first form marked an unmatched `lower` for the whole flag, and a tester showed its needless gap on a host
where the flag never rose. That marker is now for each term.

**Test.** `CheckLogTest.aPatternThatMatchesNothingCostsOnlyTheWatchThatItCouldHide`.
