# The manual promised more of a count under `FOR` than the language means

Found by the tester of the recipes, a model.

**How it showed.** For 6 s at most one of three replicas was up, and which one changed every 2 s. `AT MOST 1 up@replica-* FOR 5s` ended `never-held`.

**Cause.** A match is one cut, and `FOR` asks each of its intervals to last. The checker, the oracle and `verify` all mean that. The manual said that "all terms stay true", which reads as if the count's members could change.

**Fix.** The manual now says what is checked, and how to find such a loss. The product is unchanged: a stretch whose members change has no cut that proves it, so it would be a new form of watch.

**Cost.** None.

**Test.** The oracle's properties hold the product to this meaning.
