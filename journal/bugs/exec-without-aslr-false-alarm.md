# A process that replaced itself matched itself

Found by the tester of the spools, a model.

**Showed as** a false alarm between a Go or Python service and its own `exec`, under `setarch -R`.

**Cause.** Only the start of the stack told that a claim's process had been replaced, and that does not move unless
addresses are randomised.

**Fix.** A probe with lasting locks maps its lock file, as Python's already did. Where its locks are free and its pid
lives, a reader looks for that file in `/proc/PID/maps`. If it may not read that, the owner is unknown.

**Rejected.** Believing the free locks: on an overlay file system, a process that closes its descriptors loses them.

**Cost.** One more mapping in a Go process.

**Tests.** `RestartTest.itFollowsAnExecThatLeftTheStackWhereItWas`.
