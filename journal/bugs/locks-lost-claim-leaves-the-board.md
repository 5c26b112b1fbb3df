# A holder that could not leave its claim was forgotten

Found by the tester of the connectors, a model.

**How it showed.** After 66,000 other marks, its successor on the same host was reported with it.

**Cause.** A mark that the board did not have was taken for one that was never made.

**Fix.** A holder has a doubt unless `StampBoard.neverHad` shows that there was no such mark.

**Cost.** On a host whose board has dropped stamps, or that has none, every acquire is a doubt. A correct service still ends `never-held`.

**Test.** `StampedLocksTest.aLostClaimThatTheBoardCannotShowIsADoubt`.
