# With a full temporary directory, `run` gave no report

It was a known issue, and is a twin of [the empty report on full disks](report-fails-on-full-disks.md). Models found both.

**How it showed.** The program had a detection, and then `TMPDIR` filled. `run` exited with 4, and gave neither its report nor its JUnit file. By reading, `check` and `report --follow` also ended before their verdicts and files.

**Cause.** The wait for verdicts throws once they cannot come. `report` and `notify` each caught that, and the others did not.

**Fix.** The wait returns a `WaitEnd` with the failure. Each command says why, shows what is committed, and exits with 1 if a watch has failed and otherwise with 4. `run --export` writes no file and exits with 4, since the store may lack history. `finish --roster-seen` takes no roster.

**Cost.** Such a `run` with a detection now exits with 1 and not 4. `cutwatch export` still refuses a run that is being checked.

**Test.** `FailedCheckersTest`. A real `run` on a file system that the program filled gave its report in each form.
