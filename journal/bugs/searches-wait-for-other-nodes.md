# A checker of six nodes stands still for seconds, and the fleet never catches up

Seen in [the fleet on ten machines](../where-the-time-goes.md#after-the-first-steps), and then in the racers' `pace` logs on one machine.

**Cause.** A mirror kept the pages of other stores only in memory, for 10 to 20 s. Searches, proofs and a retention's survey look further back, in blocks of 2 KiB. Each such block waited for another node,
one after the other, and often on the checker's own thread. A checker that was behind looked further back, and what it fetched drove the pages out sooner. [The journal](../one-way-in.md) has the figures.

**Fix.** All that a mirror gets goes to its cache on disk, in the blocks of a segment. Reads that do need another node go out together, one question for each group.

**Cost.** A node that checks a run writes the groups that it does not hold too, with no sync, and keeps them for two minutes after their last use. Its memory for them is a third of what it was.

**Tests.** `MirrorTest.pagesThatHaveLeftItsMemoryAreReadWithNoQuestionToAPeer` and `aHoleInManyHistoriesTakesFewQuestions`.
