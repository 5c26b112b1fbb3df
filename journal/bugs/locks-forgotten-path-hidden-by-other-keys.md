# Locks on other keys hide a path that forgets its lock

Found by the tester of the users' recipes, a model, on real programs. It is open.

**How it showed.** A worker touched an account without its lock, between another's holds. Both also locked a second account in between, and the watch ended `never-held`.

**Cause.** A stamp covers its whole process. The second lock really did order the two, so in that execution they could not have overlapped. The page promised more.

**So far.** The page says what the watch finds. Raising the flag on a second probe that takes no stamp, as the recipes do for facts, has not been tried.
