# `run` reported a failure that its own signal had caused

Found by the tester of the changes to the command line, a model. No release had it.

**How it showed.** Under `timeout`, a server that drains on one SIGTERM and exits with 1 on a second gave status 5. So did a `set -e` script whose trap found its children already gone.

**Cause.** To catch [a failing script's `kill 0`](run-forgives-a-script-that-signals-its-group.md), `run` read the program's status after sending SIGTERM to it and all its descendants.

**Fix.** Only a status from before that counts. The program has 1 s to end by itself, or 5 s if it ignores SIGTERM, as a script does that waits for its children after `kill 0`.

**Cost.** A SIGTERM or SIGHUP that goes to `run` alone reaches the program that much later.

**Later.** The wait is gone. [A signalled run never exits with 0](../signalled-runs.md), and its report names the signal, not the program's status.
