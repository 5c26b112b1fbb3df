# Changes that reached no matcher went unnoticed

Found by the design review, by a model, which planted a bug.

**How it showed.** With one bucket dropped in `Assignment.hasBucket`, two holders of `lock[17]` ended `never-held`.

**Cause.** Nothing checked the way from the index to the matchers.

**Fix.** Each matcher counts the raises and falls that it takes. Before a conclusion, and before a base if no change is waiting, a watch's parts are added up and held against the index's counts. Too few is a gap, which bases keep. The planted bug now gives that gap, for one watch and for two kin.

**Not covered.** The index counts whole flags, so neither the keys that a spread run divides nor a flag of which a watch names some keys is checked. Nor is a watch that reads the histories itself. A matcher begins at a history's first raise, so falls count only where none came before that. One that begins after its index has trimmed cannot be held to the index's totals, so its first check only notes the difference.

**Cost.** A comparison for each change and flag of a watch, and a pass over the histories for each conclusion or base. It was not measured.

**Test.** `BalanceTest`. The properties, which allow no such gap, show that sound code balances.
