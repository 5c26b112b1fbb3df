# A death just after a base's cut gave a needless gap

Found by the property tests, and kept as a limit until now.

**How it showed.** With a retention, a watch on the wall clock could end `incomplete`, with "it died unseen", though the shipper had seen the death. It was a documented limit, and `DeathsTest` allowed it.

**Cause.** A process was alive at whatever it had heard of, and a base keeps no receives. So the checker doubted every death before the latest wall time in the cut.
But the cut already stops where each process that takes part was last seen, so no such receive is in it.

**Fix.** The doubt remains only if the base did not reckon with some process of the match: one that it had given up, or a stranger.

**Cost.** None.

**Test.** `DeathsTest.trimmingForgetsNoDeath` now demands exactly the oracle's gaps.
