# `check` numbered a trace's detections differently on each call

Found by a tester, a model.

**How it showed.** Two calls with a keyed watch gave the same detections in another order, so `--after` could not page
through them.

**Cause.** A detection gets its number as it is committed. The watch's keys were matched on several threads, and how much
each did in a step also went by the clock.

**Fix.** The node that `check` embeds runs its checker on one thread, and tells it a time that goes by its steps.

**Cost.** `check` decodes and matches on one core. A trace of 1.6 million lines with four watches took 24 to 25 s in place
of 22 to 24 s, on four shared cores. A trace whose time goes into matching many keys will lose more. With `--cluster` the
checkers are as parallel as before, and `report` pages through the stored run.

**Test.** `CheckCommandTest.eachCheckOfATraceNumbersItsDetectionsAlike`.
