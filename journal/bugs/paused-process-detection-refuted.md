# A process that was paused inside a call gave a detection that its history refuted

Found by the tester of `watches`, a model.

**How it showed.** Processes were paused while they raised and lowered a flag. One pause in twenty gave a live detection under `FOR 1s` of an interval that `explain` showed as lasting 8 us.
`verify` refuted it, and the same watch, added later, did not find it.

**Cause.** A probe reads the clock and then publishes the record. During a pause between the two, the shipper kept reporting the process alive, so the interval seemed to go on. Then its end arrived, with the time from before the pause.

**Fix.** Before it reads the clock, a probe notes its present length in the spool's header. While the history has not passed that length, the shipper sends no sighting. It still notes each in the spool,
so a process that is killed in the pause, and never publishes the record, counts as alive until then.

Raising the record's time to the last sighting does not work: the pause can come after that look too.

**Cost.** One more store for each change of a flag, and a compare-and-set when threads race. A detection that needs a sighting of a process that is paused inside such a call waits until it goes on or dies.
Probes of earlier releases leave no such note, and keep the fault.

**Test.** `ShipmentTest`, `TimingMarkTest`, and Python's `test_a_call_that_has_read_the_clock_says_so`.
