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

## A count over groups that never talk, as a backlog: open

Found by a tester of crashes, a model, under `WHILE ALIVE`, which turned out to make no difference. Two processes take turns, a third never talks, a fourth is idle, and at last all hold the flag.
Read as it comes, four times the history takes four times the effort. As one backlog it takes 24 times: 2,000 turns took over 100 s on a busy machine.

**Cause, by reading.** Changes are taken by Lamport time and swept by the wall clock, so the idle process's last rise comes first, and every other rise then seems to complete a match. Each start that a sweep tries gathers all of the other group's intervals. No fix was built.

**Test.** `aCountOverSuchGroupsCostsNoMoreAsABacklog`, expected to fail.
