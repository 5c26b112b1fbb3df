# Some legal watches take quadratic or exponential work

Known from the design: see [choosing processes](../choosing-processes.md#what-is-still-slow). Other watches go on meanwhile. **Mended in part.** The tests, in `SlowWatchesTest`, count effort.

## Many variables that are not interchangeable: mended where holders are too few

**Cause.** The join tried every combination of holders before it came to the variables that could not all be bound.

**Fix.** Before it chooses for one of three or more free variables, it asks a bipartite matching whether each can have a holder of its own (`Vacancies`).

**Cost.** That matching, at each such choice.

**Open.** The matching knows which holders overlap the newest interval, but not which overlap each other. Choosing one concurrent interval from each of many lists is NP-hard, so no search is quick for all runs.

**Tests.** `twiceTheVariablesTakeAtMostTwentyTimesTheWork` and `everyWayToGiveEachVariableAHolderIsStillFound`.

## A count beside another term, over groups that never talk: mended until the count is met

**Cause.** A cover by chains rules most rises of a counted flag out at once. It was not used if another term had that flag, as in `AT LEAST 3 up@* AND up@p0`.

**Fix.** A term on the same key needs the count's holders too, so the cover is used.

A rise of another flag has no cover. It now skips a key that the cover has never found crowded.

**Open.** Once the count has been met with no match, such a rise goes through the other groups' intervals again.

**Tests.** `aCountOverGroupsThatNeverTalkTakesLinearWork` and `soDoesOneBesideAnotherFlag`.

## A count over groups that never talk, as a backlog: mended

Found by a tester of crashes, a model, under `WHILE ALIVE`, which turned out to make no difference. Two processes take turns, a third never talks, a fourth is idle, and at last all hold the flag.
Read as it comes, four times the history takes four times the effort. As one backlog it takes 24 times: 2,000 turns took over 100 s on a busy machine.

**Cause, by reading.** Changes are taken by Lamport time and swept by the wall clock, so the idle process's last rise comes first, and every other rise then seems to complete a match. Each start that a sweep tries gathers all of the other group's intervals.

**Wrong guesses.** Counting the processes that have any candidate, before gathering them all, took the test from 198 to 112 million of effort, and stayed. Letting a repeated sweep wait before it searches changed nothing: a trace showed one sweep alone,
in which each start of the silent process had all earlier turns as candidates, and two chains covered them every time.

**Fix.** The sweep keeps that cover as it goes (`PrefixCover`), and searches only once it needs as many chains as the count: 1.3 million. The cover must begin with the first interval, so it may spend only what searches have spent in vain.

**Test.** `aCountOverSuchGroupsCostsNoMoreAsABacklog`.
