# A forked child's own probe forgot the fork

Found by the tester of `clients`, a model.

**How it showed.** A Python parent lowered a flag and forked. The child opened a probe under its own name, as the manual advises, and raised the flag. That was reported as an overlap.

**Cause.** Only a child that used its parent's probe accepted the parent's stamp.

**Fix.** `open_probe` accepts the stamp of each probe of the same run and kind that an ancestor had open at the fork. Java cannot fork.

**Cost.** A probe that is never closed is never collected. One that was closed before the fork passes nothing on.

**Test.** `test_a_probe_that_is_opened_after_a_fork_has_heard_its_parents`.
