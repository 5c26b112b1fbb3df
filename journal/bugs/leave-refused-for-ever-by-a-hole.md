# A hole that nobody could fill refused every leave

Found by the tester of `hosts`, a model. [The guard on leaving](leaves-in-a-row-lose-history.md) had caused it.

**Cause.** The leaver's last byte lay behind the hole, and its heirs could never get past that.

**Fix.** If all members answer, a leave waits only for the bytes up to the first that none of them has. While one is silent it may have that byte, so the leave still waits.

**What is left.** `status` goes on counting such a history as a missing copy, until it is [abandoned](missing-copies-ignore-the-ledger.md).

**Tests.** `LeaveTest.aHoleThatNobodyCanFillKeepsNoNodeFromLeaving` and `CopyTest`.
