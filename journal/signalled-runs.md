# The exit status of a `run` that got a signal

A script that cleans up with `kill 0` signals `run` too. Neither the JVM nor bash is told who sent a signal, so `run` cannot tell
a failing script's cleanup from a supervisor that stops a healthy soak. It exited with 0 for some scripts that had failed.

| option | result |
| --- | --- |
| Any signal excuses any status | The first version. [A script that exited with 7 passed](bugs/run-forgives-a-script-that-signals-its-group.md) |
| Read the status after stopping the program | [A server that `run` itself had stopped counted as failed](bugs/run-failed-a-program-that-it-stopped.md) |
| Wait 1 s for the program's own end, or 5 s if `/proc` says that it ignores SIGTERM, and excuse five statuses | The third version. A script that failed 20 s after its signal passed, and so did one that died of it. Any wait has such a script |
| Give the program a process group of its own | Not built. It would lose the terminal |
| Never exit with 0 after a signal | Chosen. It needs no wait, and no look at the program |

Ctrl-C gives 3 and no error, since it is the manual's way to end a run by hand. SIGTERM and SIGHUP give 5.

**Cost.** `timeout 1h cutwatch run ...`, and a healthy script that ends with `kill 0`, no longer pass. Both are mended in the script.
In return SIGTERM reaches the program at once, and not 1 or 5 s later.

**Tests.** `RunSignalsIT`. Its program opens probes, so that the run would exit with 0 but for the signal. The earlier tests had none, and got 3 for that reason alone.
