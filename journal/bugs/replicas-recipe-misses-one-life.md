# The replicas' recipe missed a replica that replaces its own entry

Found by a model that read the recipes for restarts, forks and threads.

**Cause.** `$a` and `$b` stand for two probes, so two facts of one life were never compared.

**Fix.** The recipe has a second watch, `overwritten`. The page also gives both watches for votes.

**Cost.** Users need two watches for each kind of fact.

**Tests.** `RecipesIT`, whose broken replica now replaces its entry, and `DisturbedRecipesIT` with threads.
