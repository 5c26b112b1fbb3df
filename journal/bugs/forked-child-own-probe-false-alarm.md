# A forked child's own probe forgot the fork

Found by the tester of `clients`, a model.

**How it showed.** A Python parent lowered a flag and forked. The child opened a probe under its own name, as the manual advises, and raised the flag. That was reported as an overlap.

**Cause.** Only a child that used its parent's probe accepted the parent's stamp.

**Fix.** `open_probe` accepts the stamp of each probe of the same run and kind that an ancestor had open at the fork. The tester of that fix, a model, got the same false alarm from a parent that had closed its probe, so the last stamp of each closed name is kept and accepted too. Java cannot fork.

**Cost.** A probe that is never closed is never collected. A stamp stays in memory for each closed name and run.

**Test.** `test_a_probe_that_is_opened_after_a_fork_has_heard_its_parents`, and `..._has_heard_one_that_was_closed_before`.
