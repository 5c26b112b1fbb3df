# The keys of a dead holder stopped trimming for good

Found by the tester of `core`, a model.

**How it showed.** A process was killed with 250,000 keys up, and another took them over. Under `WHILE ALIVE` nothing was trimmed again, and `status` waited for more history from the dead process.

**Cause.** Each instance stayed pending, though its dead holder could never match. A survey must visit all pending instances within a fixed effort.

**Fix.** Such an instance is closed. Only a rise after a restart can make it match, and that proposes it again. A part that has only `NOT` terms still waits, since a restart alone starts its next interval.

**Cost.** None.

**Test.** `ManyWaitingKeysTest.thoseOfADeadHolderDoNotWaitAtAll`.
