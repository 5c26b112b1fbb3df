# The Go probe's warning killed its program

Found by the tester of the spools, a model.

**Showed as** death by SIGPIPE when the spool filled up, in a program whose standard error was a pipe with no reader.

**Cause.** The probe warned through `log`, and Go's runtime ends a program whose `os.Stderr` gets `EPIPE`.

**Fix.** Every warning is one system call on descriptor 2, for which the runtime ignores the signal.

**Cost.** `log.SetOutput` no longer redirects the warnings. Any writer given there may end in `os.Stderr`.

**Tests.** `PuppetTests.aWarningToABrokenPipeDoesNotEndTheProgram`.
