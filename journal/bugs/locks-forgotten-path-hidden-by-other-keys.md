# Locks on other keys hide a path that forgets its lock

Found by the tester of the users' recipes, a model, on real programs.

**How it showed.** A worker touched an account without its lock, between another's holds. Both also locked a second account in between, and the watch ended `never-held`.

**Cause.** A stamp covers its whole process. The second lock really did order the two, so in that execution they could not have overlapped. The page promised more.

**Fix.** The forgetful path takes its hold on a second probe that has no stamps, so no other lock orders it.

The case's script plays the old call, and stops if the page no longer has the old promise. So its passing shows only that; the test below shows the fix.

**Cost.** Users must change that call. The old one cannot find the path, since its execution really is ordered.

**Test.** `RecipesIT.otherLocksHideNoPathThatForgetsItsOwn`.
