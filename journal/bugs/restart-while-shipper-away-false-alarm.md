# With no shipper, a restart followed the wrong namesake

Found by the tester of the spools, a model.

**Showed as** a false alarm when a daemon, or a process whose second copy had come and gone, was killed and restarted
while its shipper was dead.

**Cause.** A restart ordered deaths by when each process was last known alive. Without a shipper's sightings that can be
long before the death, so the process that lived longest looked the oldest.

**Fix.** A restart leaves a namesake out only if it is known to have died first: it had closed, or a sealer had found it
dead. Sealers keep that time in the header. The restart ends every other one that is dead. It hears one whose death is
known to within a second, as in a pool that is killed together, and records a doubt for the rest.

**Tried.** Hearing them all gave this case its `never-held`. But with no shipper, a worker that ended long ago leaves
the same spool as a daemon that lived on, and hearing the worker would hide its races with the restart.

**Cost.** Spool version 4. The case ends `incomplete`, where a running shipper gives `never-held`. Namesakes that die
together all come before the next restart of that name, and each costs it a few milliseconds.

**Tests.** `RestartTest.itEndsAndDoubtsOneThatMayHaveOutlivedANamesakeUnseen` and the two after it.
`PythonProbeTest.aRestartContinuesItsOwnHistoryAndNotItsWorkers` now lets a shipper find the worker dead.
