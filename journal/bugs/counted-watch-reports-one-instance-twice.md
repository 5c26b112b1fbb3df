# `AT LEAST` beside `ALL` reported one instance several times

A lead that a model left, shown by a test of the checker.

**How it showed.** `AT LEAST 1 up@* AND c[1]@$a AND ALL c[1]@*` gave a detection for each process, all with the same cut. Without the count it gives one, since every binding has the same terms.

**Cause.** With `AT LEAST`, or with over 64 combinations of namesakes, `ALL` is not spelled out. So a variable's term that `ALL` has too still made another instance.

**Fix.** Such terms are left out of the id under which a match is reported, and out of the choice of its binding. The search leaves them out too.
None of that is done for a process with a namesake. At first only the search made that exception, and a tester, a model, found a cut with both namesakes under a binding that named neither, which `verify` refuted.

**Cost.** Those detections have another id than before. One that was stored under the old id is still recognised, for its own binding.

**Test.** `SameTermsTest`. `AtLeastTest` now also counts the ids against the oracle's instances.

## Terms that swap roles

Found by the tester of the core, a model, with random watches.

**How it showed.** `lock[$x]@a AND lock[$y]@$p AND $x != $y AND AT LEAST 1 waiting@w*` was reported for both orders of `a`'s two keys. The same happened with two `ALL` terms whose keys swap.

**Cause.** One binding gave a term by its name and the other by a variable, and the two are hashed differently.

**Fix.** An instance that has a match spells its terms out (`NamedTerms`), and leaves the report to the least binding that gives the same ones. Ids stay as they were, so an upgrade repeats no detection.
Where a name has several histories, the bindings ask for different things, and each is reported.

**Cost.** A search among bindings for each detection of a watch with a count, a key variable and a named process. It gives up after 20,000 tries, and both are then reported.

**Test.** `SameTermsTest`.
