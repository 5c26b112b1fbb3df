# A Python call left the garbage collector off

Found by the tester of `probes`, a model.

**Showed as** a collector that stayed off after another thread had run `timeit`.

**Cause.** A call pauses the collector for its one step, but read the setting to restore before that step. Another thread could change it between the two.

**Fix.** The step itself reads the setting, pauses the collector and restores it, also when the call turns out to be overtaken.

**Cost.** A few more iterators in each call that records.

**Test.** `test_the_collector_stays_as_it_is_set_during_a_call`.
