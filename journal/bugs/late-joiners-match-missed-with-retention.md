# With a retention, the match of a process that joins late is missed

A documented limit, shown again by the tester of `history`, a model. **Open.**

**How it showed.** `a` held `x` once, and that was trimmed. A new process then raised `x` before it had heard from anyone. The watch ended `incomplete`, with a stranger's gap.

**Cause.** Nothing is kept for a process that is unknown, or that has been given up.

**What was considered.** A process with an empty clock matches each other process's first interval, so a base could keep those, for each key. That answers a watch on two processes, for a
stranger that has heard nothing. It does not answer the kind. A stranger that has accepted one old stamp matches the first interval that ended after that stamp, which can be any
of the trimmed ones. Two executions whose trimmed intervals lie differently around that stamp leave the same base, and have different earliest matches. Only keeping all of them would do, which is no retention.
With three processes, even the empty clock needs the first match among the others, for every instance that the stranger might complete. The special case was not built.

What was mended is [who counts as given up](quick-restart-is-a-stranger.md). The audit's `trimmed-deaths` and `trimmed-upgrade-live` keep a process dead for longer than their retention, so they can still meet this.

**Test.** `TrimGapsTest.aStrangerMatchesAnIntervalThatWasTrimmed`, expected to fail.
