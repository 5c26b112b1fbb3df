# Two grants that were open at the exit ended never-held

Found by the tester of the probes and adapters, a model.

**How it showed.** A dispatcher took one lease twice, for two workers. Both worked until SIGTERM.

**Cause.** Only a release decided whether a second acquire was a re-entry, and none came.

**Fix.** While a second `acquired` is open, the spool is marked unrecorded, so a close or a death leaves a gap. A nested `run` or `call` needs no mark.

**Cost.** A true re-entry by `acquired` that is killed inside is a gap. A run that is finished while the process lives does not look at the mark, so that overlap is still missed.

**Test.** `StampedLocksTest.furtherAcquiresThatAreOpenWhenTheProcessEndsAreAGap`.
