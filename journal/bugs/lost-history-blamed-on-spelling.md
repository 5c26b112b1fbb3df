# Lost history was blamed on the spelling of a flag

Found by the tester of `history`, a model.

**How it showed.** The only process that declared a flag was lost with its host. The gap said that no process had declared the flag, and to check its spelling.

**Cause.** The gap was made from the flags that had been read, whatever was missing.

**Fix.** If history is lost, or is late after the finish, the gap says so, and its advice points to the other gaps first.

**Cost.** None.

**Test.** `TruthfulReportsTest.aFlagThatLostHistoryMayDeclareIsNotCalledMisspelt`.
