# A forked child's own probe could still miss what its closed parent had heard

Found by the tester of the clients' newest fixes, a model. Each gave a false alarm with no gap.

| trigger | cause | fix |
| --- | --- | --- |
| Several processes open a run's first probes at once | A run was told from a namesake by the time of its `name` file, which each of them replaces | A closed probe counts if the run's index, which only grows, lists its history |
| The parent receives after its close | `forebears.note_close` kept the stamp of the moment of the close | It also keeps the recorder's `Trace`, which shows a later loss of the clock. Keeping the probe would keep its spool mapped |

**Cost.** A child's open reads one index file for each closed probe of its ancestors.

**Tests.** `test_a_closed_probe_is_heard_though_a_rival_opener_has_rewritten_the_runs_name` and `test_a_receive_after_the_close_is_damage_in_a_forked_childs_own_probe`.
