# Every node verified the same trim, the racers too

Seen in a profile of the fleet on eight cores: five of six nodes were in the verifier at once.

**Cause.** A node stepped in once no evidence had been committed for 5 s for each node before it. The fleet's pass took 27 s, and commits nothing until it ends. So the
racers joined in, and each node read the run from the others over HTTP.

**Fix.** A node first asks whether another is at work. Evidence also waits while the racers are behind, and a failed try keeps what it has verified. [The journal](../first-trim.md) has the figures.

**Cost.** A node that answers but is stuck holds a trim up for 70 s.

**Tests.** `RetainerTest.aRacerLeavesABaseToTheNodeThatIsStillMakingIt` and `evidenceWaitsForABacklogAsABaseDoes`; `EvidenceTakerTest.aTryThatNoCheckerAnswersCostsTheNextNoPass`.
