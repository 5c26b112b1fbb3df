# Two requests passed the limit on terms together

Found by a model that read the code. Two requests that each fit were both accepted, though together they did not.

**Cause.** The node checks the limit before it commits. It cannot be a rule of the ledger, since heaps differ and old logs must replay.

**Fix.** The node wraps the command in `IfRoom`, with the terms that it adds and the room that it saw. The ledger keeps a running sum of such terms, and refuses a command whose room has gone.
If a run's roster and its watches are given at the same moment, neither request sees any terms. So each also carries `NoRosterYet`: the ledger refuses the one that comes second,
and the node checks it again, up to ten times.

**Cost.** A new command and a new field in version 6 of the ledger's format.

**Tests.** `ExpansionLimitTest.ofRequestsThatWereCheckedAtOnceOnlyThoseThatFitTogetherAreAccepted`, `aRosterAndWatchesGivenAtOnceDoNotPassTheLimit` and `watchesThatARosterHasOvertakenAreCheckedAgain`.
