# A hundred idle runs left the next run unchecked

Found by the tester of `guards`, a model.

**How it showed.** A hundred tiny runs were left unfinished after their processes had ended. The next run waited for memory for ever.

**Cause.** A checker gave its memory back only after 2 s without input. A shipper renews its sighting of each process, living or ended, until the run is finished, and each sighting counted as input.

**Fix.** The `Inbox` tells news, which is more history or a change of the run, from sightings. While another run waits, a checker with no news rests. A sighting can decide a match, such as an outage, so the `Feed` gives it another turn after a pause. For up to 10 s more it lets waiting runs go first, or many small idle runs could keep a large one out.

**Cost.** On a node that is short of memory, a match that only time decides is late by a quarter of the idle time. That is at most 30 s with `FOR`, plus the wait for memory.

**Test.** `SharedMemoryTest.aRunWhoseProcessesHaveEndedGivesItsMemoryToAnother`, and the test after it.
