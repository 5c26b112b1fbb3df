# Some legal watches take quadratic or exponential work

Known from the design: see [choosing processes](../choosing-processes.md#what-is-still-slow). Other watches go on meanwhile. **Mended in part.** The tests, in `SlowWatchesTest`, count effort.

## Many variables that are not interchangeable: mended where holders are too few

**Cause.** The join tried every combination of holders before it came to the variables that could not all be bound.

**Fix.** Before it chooses for one of three or more free variables, it asks a bipartite matching whether each can have a holder of its own (`Vacancies`).

**Cost.** That matching, at each such choice.

**Open.** The matching knows which holders overlap the newest interval, but not which overlap each other. Choosing one concurrent interval from each of many lists is NP-hard, so no search is quick for all runs.

**Tests.** `twiceTheVariablesTakeAtMostTwentyTimesTheWork` and `everyWayToGiveEachVariableAHolderIsStillFound`.

## A count beside another term, over groups that never talk: mended for the same flag

**Cause.** A cover by chains rules most rises of a counted flag out at once. It was not used if another term had that flag, as in `AT LEAST 3 up@* AND up@p0`.

**Fix.** A term on the same key needs the count's holders too, so the cover is used.

**Open.** A rise of another flag has no cover, and goes through the other groups' intervals. It would need a record of where the count was ever met.

**Tests.** `aCountOverGroupsThatNeverTalkTakesLinearWork`. `soDoesOneBesideAnotherFlag` is expected to fail.
