# Re-arming ran a node out of heap

Found by the tester of `watches`, a model. After 170 re-armings of each of 20 watches with 1,200 terms, a node with 1 GiB exited with 4.

**Cause.** An ended arming is checked for the rest of the run, since history of its time may come late. It keeps about 400 bytes a term, and nothing charged for that.

**Fix.** `ArmingSizes` gives the charge. `ExpansionLimit` refuses the re-arming that would pass the limit on terms, and `WatchAdmission` makes a stored watch wait if its armings do not fit.
Freeing ended armings would not have been enough: while a process is silent, each arming must remember where it stands in that history.

**Cost.** Wide watches may be refused before their 1,000th re-arming. With 1 GiB, one watch of 600 terms still gets all 1,000, and the 20 above get about 24 each.
Removing the watch and adding it with `since` frees the heap. A re-arming now waits for the node's ledger to catch up, and reads the clock after that.

**Test.** `ExpansionLimitTest.endedArmingsCountTowardsTheLimit`.
