# Two holders that one thread acquired ended never-held

Found by the tester of the use with outside programs, a model.

**How it showed.** A dispatcher took a lease for each job and gave the `Held` to a worker. A lease ran out, two jobs worked at once, and one hold was counted.

**Cause.** Every second acquire by a thread passed for a re-entry.

**Fix.** `Nesting` lets the releases decide. A re-entry ends on its thread, the latest first. At any other end, each open acquire gets its own hold.

**Not taken.** A hold for every `acquired`. A correct `tryLock` of a re-entrant lock would be a false alarm.

**Cost.** The second hold begins only at the first release, so `FOR` sees too short an overlap. A second grant that ends just as a re-entry does is still missed. Re-entries that are closed out of order now count as two holders.

**Test.** `StampedLocksTest.twoAcquiresOfOneThreadAreOneHolderOnlyIfTheyEndAsAReentryDoes`.
