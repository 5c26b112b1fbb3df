# With one node down, nodes could not read each other's inventories

Found by the tester of `hosts`, a model. [The status of unheard stores](history-lost-after-clean-status.md) had caused it.

**How it showed.** Healthy nodes had a problem, connected shippers were shown as away, and `forget --away` forgot them.

**Cause.** The list of unheard stores held addresses, whose JSON has a field that cannot be read back. The fix's own test had asked only the node with the doubt.

**Fix.** The list holds text.

**Test.** `LeaveTest.aLiveVoterStaysWhileAnotherIsDeadAndTheDeadOneCanGo`.
