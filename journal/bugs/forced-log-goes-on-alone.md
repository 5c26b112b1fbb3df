# A backup from just after a force elected itself

Found by the tester of the leads, a model.

**How it showed.** A forced voter was backed up before the others had their seats again. When that backup was put back
later, it went on alone with no new force, and five detections were gone.

**Cause.** That of [the grown founder](grown-founder-goes-on-alone.md): the log names one voter.

**Fix.** The same. `ledger/members` names the other members, so the node waits for them whatever its `--peers` are.

**Cost.** A forced voter that reboots before it has company waits until every member answers, or for another force.

**Tests.** `OnlyVoterTest.aBackupFromJustAfterAForceWaitsForTheMembers`.
