# `run` changed its program's surroundings

Found by the tester of `clients`, a model. The command of `notify` had the first two as well.

| how it showed | cause | fix |
| --- | --- | --- |
| The program's `$root` was the checkout, and its `$build` the installation | The launchers assigned to names that the user had exported | Their variables have a prefix |
| A server that is stopped with SIGQUIT never stopped | Java 17 passes its block of that signal to children (JDK-8234262) | The command starts through `env --default-signal=QUIT`. Where `env` lacks that option, as before coreutils 8.31, the signal stays blocked |
| A collector in `JAVA_TOOL_OPTIONS` stopped `run` from starting | The launcher's JVM took the program's options | They are set aside, and given back |

**Cost.** Options for the JVM of `run` itself belong in `CUTWATCH_JAVA_OPTS`.

**Open.** `ProcessBuilder` closes descriptors above 2, and the JVM raises the limit on open files.

**Tests.** `LauncherIT.aProgramKeepsItsVariables` and `aProgramHasNoSignalBlocked`.
