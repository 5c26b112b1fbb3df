# A re-entry was reported as two holders

Found by the tester of the probes and adapters, a model.

**How it showed.** One thread closed its re-entries in the order taken, and was detected.

**Cause.** The [fix for a second grant](locks-one-thread-two-holders.md) took that order, or a close by another thread, as proof of two grants.

**Fix.** Such an end is a gap, through `Probe.recordGap`, and a warning names the key.

**Not taken.** A doubt, which cannot question the order within one process. A detection if different threads close them, since an asynchronous owner of a re-entrant lock does that too.

**Cost.** A dispatcher's second grant is a gap and no longer a detection. The gap is in the process's history, so it touches its other watches too.

**Test.** `StampedLocksTest.twoAcquiresOfOneThreadAreOneHolderOnlyIfTheyEndAsAReentryDoes`.
