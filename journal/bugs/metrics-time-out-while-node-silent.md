# `/metrics` waited for a silent node once for each run

Found by the tester of `surfaces`, a model.

**How it showed.** With one node paused and 12 open runs, a scrape took 13 s.

**Cause.** Each run's timings were asked of every member.

**Fix.** They are asked of the nodes that the same scrape found up. `/api/histories` still waits a second for a silent node, since it may have the longest copy.

**Test.** `PortsTest.aScrapeAsksANodeThatIsDownNothingAboutRuns`.
