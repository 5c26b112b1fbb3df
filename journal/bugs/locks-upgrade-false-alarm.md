# Two versions of the lock wrapper miss each other's stamps

Found by the tester of the probes and adapters, a model.

**How it showed.** A holder with 0.4.0 and a newer one took turns in one run, and were reported.

**Cause.** The name in the store now [includes the run](locks-two-runs-erase-each-other.md).

**Fix.** None in the code. Upgrade all holders of a lock together, between runs.

**Not taken.** Using the old name too. Runs and binary keys share it, which gave wrong answers.

**Cost.** Holders cannot be upgraded one by one in a live run.

**Test.** None: it needs both versions.
