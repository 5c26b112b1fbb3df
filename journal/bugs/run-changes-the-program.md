# `run` changed its program's surroundings

Found by the tester of `clients`, a model. The command of `notify` had the first two as well.

| how it showed | cause | fix |
| --- | --- | --- |
| The program's `$root` was the checkout, and its `$build` the installation | The launchers assigned to names that the user had exported | Their variables have a prefix |
| An exported function `fail` became the launcher's. Under an exported `SHELLOPTS` the program got `set -u`, and with `set -e` the status was 100 too high | The launchers redefined the function, changed the options, and inherited the caller's | Their functions have the prefix too. They set their own options, and give the caller's back |
| A server that is stopped with SIGQUIT never stopped | Java 17 passes its block of that signal to children (JDK-8234262) | The command starts through `env --default-signal=QUIT`. Where `env` lacks that option, as before coreutils 8.31, the signal stays blocked |
| A collector in `JAVA_TOOL_OPTIONS` stopped `run` from starting | The launcher's JVM took the program's options | They are set aside, and given back |

**Cost.** Options for the JVM of `run` itself belong in `CUTWATCH_JAVA_OPTS`.

**Open.** `ProcessBuilder` closes descriptors above 2, and the JVM raises the limit on open files.

**Tests.** `LauncherIT.aProgramKeepsItsVariables`, `aProgramKeepsItsShellsFunctionsAndOptions` and `aProgramHasNoSignalBlocked`.
