# Changes that reached no matcher went unnoticed

Found by the design review, by a model, which planted a bug.

**How it showed.** With one bucket dropped in `Assignment.hasBucket`, two holders of `lock[17]` ended `never-held`.

**Cause.** Nothing checked the way from the index to the matchers.

**Fix.** Each matcher counts the raises that it takes. Before a conclusion, and before a base if no change is waiting, a watch's parts are added up and held against the index's counts. Too few is a gap, which bases keep. The planted bug now gives that gap, for one watch and for two kin.

**Not covered.** The index counts whole flags, so a spread run and a flag of which a watch names some keys are not checked. Nor are falls, a watch that reads the histories itself, or a matcher that began after a trim.

**Cost.** A comparison for each raise and flag of a watch, and a pass over the histories for each conclusion or base. It was not measured.

**Test.** `BalanceTest`. The properties, which allow no such gap, show that sound code balances.
