# A request to retire, committed late, vouched for a later run

Found by the tester of `operator`, a model.

**How it showed.** A paused node held a copy of a shipper's request to retire. When it woke, the request confirmed the host for a run that had started since, whose history was still in the spool.

**Cause.** The request named only the host, and counted for every run.

**Fix.** It names the spool's id, which the next shipper changes, and the runs that the shipper had looked at. Runs may start until it is committed, so the shipper then looks once more.

**Cost.** One more round trip to a majority at a stop.

**Test.** `HostRulesTest.aLateRetirementExcusesNeitherASuccessorNorARunThatItDoesNotName`.
