# Outputs passed a part of a run for the whole

Found by the tester of the operator's tools, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After Ctrl-C, `run` exited with 3, but its JUnit file was green | Only the exit status looked at the run's ending | A watch's result does, so JSON, JUnit, HTML and the page agree | `RunSignalsIT.afterCtrlCTheJunitFileIsNotAllGreen` |
| An export after `--stop-at-first` did not say that the program was stopped | Only a signal counted as cutting a run short | Any stop by `run` does | `LauncherIT.runStopsTheProgramAtTheFirstDetection` |
| The baseline's table called bugs gone on an incomplete night | It only subtracted ids | They are "not seen" after a gap, a failed program or a stop | `ResultsTest.anIncompleteNightCallsNothingGone` |
| `explain RUN` exited with 2 at a detection with no evidence | The node's refusal ended the command. By reading, it also kept `--shiviz` from writing the other files | That detection is shown plainly, and the rest go on | `ExplainedRunTest` |
| The archive's README said `./cutwatch`, which it lacked | The manual is written for a checkout | The archive has that command too | `ArchiveIT.itsCommandIsWhereItsReadmeSays` |

**Cost.** After `--stop-at-first`, watches that had not held are errors in the JUnit file.
