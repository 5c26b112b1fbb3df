# `abandon --process` gave up a whole history that had been trimmed

Found by the tester of `record`, a model.

**How it showed.** A process was lost with its host, and lived on another. Both of its histories got a lost gap, and a later match was missed.

**Cause.** To tell whether a history had ended, it was read from its first byte. A refused read counted as "has not ended", and so did a length over 128 MiB.

**Fix.** It is read through the run's base. Where the answer cannot be had, the request is refused or repeated, since abandoning is final.

**Cost.** With over 128 MiB in a process's idle histories, the user names the lost one with `--history`. That refusal has no test.

**Test.** `AbandoningTest.aProcessKeepsAWholeHistoryThatHasBeenTrimmed`.
