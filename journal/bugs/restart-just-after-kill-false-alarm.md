# A restart took its killed predecessor for a living one

Found by the tester of the spools, a model.

**Showed as** a false alarm after `kill -9 $pid; ./service &` on a Go service with a large heap. The restart had a new
history, with an empty clock.

**Cause.** The kernel frees a process's memory before its locks, and all three probes took a held lock for life.

**Fix.** A probe that opens first asks whether the claim's owner can run again: it cannot once SIGKILL is pending, or
every thread is exiting. Under another `/proc`, a free plain lock says that it may be exiting. The probe then waits as
for a sealer. After five seconds the owner is unknown, which is a doubt and a gap.

**Not covered.** From another container, nothing shows a kill until the memory is freed. A process that is still
handling SIGTERM is alive.

**Cost.** `open` waits for the exit, and reads a few files of `/proc` for each living namesake. A namesake in another
container that has read its own spool, and is paused or is an idle Python process, costs five seconds, a doubt and a
gap.

**Tests.** `RestartTest.itWaitsForOneThatIsStillExiting`.
