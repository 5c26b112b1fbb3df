# A Java probe with no UTF-8 locale recorded into another run

Found by the tester of `clients`, a model.

**Showed as** a false `never-held` for a run whose name is not ASCII.

**Cause.** Java decodes the environment by the locale, and the POSIX locale turns each such byte into U+FFFD.

**Fix.** A name that is not ASCII is read again from `/proc/self/environ`, as UTF-8. Python reads its bytes too.

**Test.** `OpeningTest.aRunsNameIsReadAsUtf8InAnyLocale`.
