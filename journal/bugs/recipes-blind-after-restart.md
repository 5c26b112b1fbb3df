# Two recipes missed their bug once a process had restarted

Found by the tester of the users' recipes, a model, on real programs.

**How it showed.** The fencing recipe ended `never-held` over an accepted stale write, and the replicas' recipe over a divergence, if a process had restarted in between. The fencing recipe also missed two holders in one process.

**Cause.** Both kept the past in raised flags. A restart lowers them, and any later stamp orders that before the next write. `$a` and `$b` stand for two processes.

**Fix.** Facts go to a second probe with a new name in each life, which takes no stamp. Fencing has a second watch for one process. No watch on the old calls can do it: only `TWICE` outlasts a restart, and it compares no parts.
The watch for a store with no version cannot be mended, since nothing orders two of its lives' writes, so the page now says what it finds.

**The two cases' scripts are stale.** They take the watches from the page, but run the programs of the old recipes, which have no second probe. Those executions really are ordered, so they still end `never-held`.

**Cost.** Users must change their calls. Each life takes a second history, and a retention never trims the facts.

**Tried live.** A Python process recorded 8,000 facts and was killed, and another began 1 s later, or 10 s or 80 s later under a retention of 2 s. The broken program was detected each time.
The correct one ended `never-held`, except after 80 s, when it got a stranger's gap.

**Test.** `RecipesIT`, whose programs for these two recipes now restart a process and stamp a message afterwards.
`DisturbedRecipesIT` runs every watch of the page through a kill, a restart, a fork and a second thread, and through a kill and a fork after a trim.
