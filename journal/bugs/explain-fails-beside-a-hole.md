# `explain` failed beside a salvaged hole

Found by the tester of the operator's tools, a model.

**How it showed.** The only copy of a history was damaged in the middle, salvaged and abandoned. `verify` proved a
detection before the hole, but `explain` exited with 4. For one behind the hole it waited 20 s, and said that the checker
had yet to read it.

**Cause.** The question went to a checker from a snapshot, whose index still had the history's old length. A checker that
needs lost bytes starts again from its base, but a question's failure never reached the checker. And a question waited
for its detection's events without asking whether they were lost.

**Fix.** A question that meets a loss fails its checker, once, and is put to the next. A detection in lost history is
refused at once, as one in trimmed history is.

**Cost.** That question makes the node read the run again. Until the history is abandoned, `explain` still exits with 4
and names the bytes, since they may come back.

**Test.** `QuestionsAfterALossTest`.
Its `soIsItBeforeTheHistoryIsAbandoned` is expected to fail.
