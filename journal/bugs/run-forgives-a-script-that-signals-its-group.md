# `run` forgave a failing script that had signalled its group

Found by the tester of `clients`, a model.

**How it showed.** A script cleaned up with `trap '' TERM; kill 0`, and exited with 7. `run` exited with 0.

**Cause.** `kill 0` reaches `run` too, and any signal excused any status. Neither the JVM nor bash is told a signal's sender,
and a process group of its own would take the terminal from the program.

**Fix.** Only SIGINT, which is Ctrl-C, excuses every status. After SIGTERM or SIGHUP, `run` reads the status of a program that [ends by itself](run-failed-a-program-that-it-stopped.md).
It excuses only a death by a signal that stops a program.

**Cost.** A program that answers SIGTERM by exiting with an error at once has failed, whoever sent it.

**Later.** That fix still forgave a script that died of its own signal, or failed after the wait. Now [no signalled run exits with 0](../signalled-runs.md).

**Test.** `RunSignalsIT`.
