# Waits ended for the wrong reason

Found by the tester of the core, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| `--stop-at-first` returned at once with 3, after a noisy watch was removed | It took any detection of the run's stream | It looks only at the watches that the run still has, or at `--watch` |
| `report --wait` and `check --cluster` exited with 4 in a short outage, whatever `--patience` said | The progress line asked for a status, which is tried once | That failure is only printed |

**Test.** `WaitingTest`, of the command.
