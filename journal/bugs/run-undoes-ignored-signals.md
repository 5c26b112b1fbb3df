# `run` undid a caller's ignoring of four signals

A lead of the tester of `clients`, a model.

**How it showed.** A caller ignored SIGPIPE, SIGQUIT, SIGUSR2 or SIGXFSZ, as a systemd service does the first. Its program under `run` had the default action, which is to die.

**Cause.** The JVM installs handlers for these, and a child gets the default for a signal that its parent handles.

**Fix.** The launcher notes which of them are ignored, and `env --ignore-signal` starts the program.

The next tester of `clients` found that bash in POSIX mode prints a trap for a default action too, so the program ignored all four. Only the empty action counts now.

**Cost.** It needs the `env` of GNU coreutils 8.31 or later. With another, nothing changes.

**Test.** `LauncherIT.aProgramIgnoresTheSignalsThatItsCallerDoes`.
