# A watch that was added again took over the removed watch's gaps

Found by the tester of `watches`, a model.

**How it showed.** A watch had a gap for an unseen death. It was removed and added again with a later `--since`, and still had the gap. The same condition under a new name had none.

**Cause.** `Base.coverage` took any watch with a known name, the same condition and a late `since` for a re-arming, and gave it all that the base had of the old one.

**Fix.** Only the very arming that a base was made with gets its entry. Any other starts with no gaps of another's. What it does share with other watches is found by
the condition, and never by the name: how far back the preludes have its flags' falls, and the counts of its terms.

**Cost.** None.

**Test.** `DeathsTest.aWatchThatIsAddedAgainHasNoneOfTheOldOnesDeaths`, and `LateWatchesTest`.
