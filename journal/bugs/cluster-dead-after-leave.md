# The leader of two left before its vote was gone

Found by the tester of `storage`, a model.

**How it showed.** In about one move of sixteen from one node to another, the old node exited and the new one had no majority for good.

**Cause.** The member was removed first and the seat second. A node exits once it is no member, and the change of voters needed it.

**Fix.** A leave is a state in the ledger (`BeginLeave`, `EndLeave`), and the member goes last. Only swapping the two steps would have offered the node its seat again;
a leaving member gets no offer. Any node can repeat any step. A seat that 0.3.0 left without a member can be taken away too.

**Cost.** Ledger format 6. A leave that the leaving node itself serves can take 6 s longer, as it waits to hear of its successor.

**Tests.** `LeaveTest.aNodeStaysUntilItsCopiesAreElsewhereAndTheStatusSaysWhy`, `aSeatThatAnEarlierReleaseLeftBehindCanBeTakenAway` and `aLeaveThatWasCutShortIsCalledOffByJoiningAgain`.
