# Some legal watches take quadratic or exponential work

Open, and known from the design: see [choosing processes](../choosing-processes.md#what-is-still-slow). Other watches go on meanwhile.

| watch | cause | test in `SlowWatchesTest`, which counts effort and is expected to fail |
| --- | --- | --- |
| `AT LEAST` beside another term, over groups that never talk | Each start backtracks through the other groups' intervals | `aCountOverGroupsThatNeverTalkTakesLinearWork` |
| Many variables that are not interchangeable | They are tried in every combination | `twiceTheVariablesTakeAtMostTwentyTimesTheWork` |

**Not tried.** A bipartite matching of variables to processes would prune the second test's search, but ignores causality, so it would not bound the general case.
