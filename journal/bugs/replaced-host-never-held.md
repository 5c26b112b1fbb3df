# A lost host's replacement gave a false `never-held`

Found by the tester of `probes`, a model.

**How it showed.** A host was lost while its shipper was paused. A machine with its name and an empty disk took over, and the process started
again there. The run ended `never-held` without the first history, in which the state had held.

**Cause, fix and cost.** As for [a shipper with an empty spool](same-host-name-vouches-for-unshipped-history.md): the run now waits for the first spool too.

`abandon --host` and `forget` take a name, so they had to choose among its spools. They take those whose shippers are away.

**Tests.** `HostIdentityTest.anotherSpoolUnderTheNameDoesNotVouchForTheFirst` and `abandoningAReplacedHostSparesItsSuccessor`.
