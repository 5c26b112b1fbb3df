# A hold that met two counts gave a later cut

Found by the tester of suspect code, a model.

**How it showed.** `NOT k[0]@a1 AND TWICE k[0]@b* AND TWICE k[0]@*1` reported a cut that another preceded.

**Cause.** A hold has a lane for each term. The sweep compared lanes, so it did not see that its match had that hold already, and dropped it as too late.

**Fix.** `Match.reaches` knows a hold by its process and start. The sweep and its search now share that one test.

**Cost.** None.

**Test.** `CombinedFormsTest.holdsThatMeetTwoCountsGiveTheEarliestCut`.
