# A new cluster checked an old one's histories

Found by the tester of `operator`, a model.

**How it showed.** A cluster was founded again over directories that had kept `store/`. A new run with an old name got the old run's histories.

**Cause.** A store knows a run by its name, and did not know its cluster.

**Fix.** A node notes its cluster in the store, and refuses to enter another with it. Nothing is deleted. A store of an earlier release has no note, and gets one at its first start.

**Test.** `LeaveTest.aNewClusterRefusesTheStoreOfAnOldOne`.
