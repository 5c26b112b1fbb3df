# A pattern that matched no event gave `never-held`

Found by a model that read the docs of `check`.

**How it showed.** The words of a pattern stood on the second line of a message, which the expression did not take. Or they were misspelt.

**Fix.** A pattern that matches no event, but a line that belongs to none, is refused with that line.

**Cost.** A pattern that matches only a banner or console output must be narrowed.

**Open.** No fix is possible for a misspelling. One user means `raise: lost` and has a log in which nothing was lost; another meant `last`, and has the same log.
Their files are equal, and `never-held` is right for the first. To make every such pattern a gap would deny that verdict to each clean log that is searched for an error.
Standard error names the pattern.

**Tests.** `UnreadTextTest.aPatternThatMatchesOnlyALineOfNoEventIsRefused`; expected to fail: `aMisspeltPatternPreventsNeverHeld`.
