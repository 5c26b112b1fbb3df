# An outage counted from the last hold of the dead

Found by the tester of the watch language, a model.

**How it showed.** `AT LEAST 1 HOLDS request@* AND ALL NOT primary@* FOR 5s` reported an outage of 0 s.

**Cause.** `Durations` kept one start for each process, but with holds a process has several parts. The hold's start replaced the outage's.

**Fix.** It keeps a start for each part.

**Cost.** None.

**Test.** `CombinedFormsTest.anOutageDoesNotCountFromTheLastHoldOfTheDead`.
