# `run` and `notify` altered arguments that were not UTF-8

A tester, a model, gave the lead, and the tests below confirmed it.

**How it showed.** `cutwatch run -- PROGRAM $'caf\xe9'` gave the program the three bytes of U+FFFD in place of the last, so a file with a Latin-1 name was not found.

**Cause.** Java decodes its arguments to text, and can give a child only text.

**Fix.** If a word of the user's command has U+FFFD, its bytes are taken from `/proc/self/cmdline`, and the command is started through bash's `exec`, with that word in escapes. Any other command is started as before.

**Cost.** If such a command is not found, `run` reports a program that failed with status 127, not bad usage. Cutwatch's own options, such as the name of a report's file, and the name of the program that `notify` starts, must still be UTF-8.

**Test.** `LauncherIT.runPassesOnArgumentsThatAreNotUtf8` and `OperationsIT.aCommandGetsArgumentsThatAreNotUtf8`.
