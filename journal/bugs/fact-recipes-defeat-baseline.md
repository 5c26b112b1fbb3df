# With the recipes for facts, a baseline called last night's bug gone and the same bug new

Found by the tester of the users' recipes, a model, on real programs.

**How it showed.** The broken program of `replicas` or `fencing` was run twice. With `--baseline`, every detection was new
and none was repeated.

**Cause.** Since [a fix](recipes-blind-after-restart.md), those recipes name a probe `facts-NAME-UUID` in each life, and a
detection's id hashes the names of its processes. Each life was a separate incident for the same reason.

**Fix.** Ids and incidents leave the UUID out of a name of that form.

**Cost.** Detections on two lives of one process share an id, as those on namesakes do.

**Test.** `RecipesIT.aBugAmongFactsIsTheSameBugTheNextNight`.
