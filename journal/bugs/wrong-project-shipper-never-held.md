# A shipper of the wrong project erased the trace of a deleted spool

Found by the tester of the guards, a model, on real programs.

**How it showed.** A shipper was restarted with another project. It advised deleting a live run's spools. Once they were deleted, the run ended `never-held`.

**Cause.** A shipper sees only its project's runs. It took the others for runs that did not exist, and deleted their marks. A shipper of the wrong cluster did the same.

**Fix.** Such marks move to `excused/`, under the cluster and project that excused them. A run of any other takes them back, unless it started over an hour later. The log no longer advises deleting.

**Not chosen.** Telling shippers of other projects' runs would show teams each other's names, and would not help with the wrong cluster.

**Cost.** An empty file stays for each such history. A run that starts within that hour, in another project or cluster and under the same name, gets a needless gap.

**Test.** `ProjectsTest.aHistoryThatIsDeletedUnderAnotherProjectsShipperIsAGap`.
