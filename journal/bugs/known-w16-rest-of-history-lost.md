# A KeyboardInterrupt lost the rest of a history, and very many true keys stay unknown

Known limits, reproduced by the tester of `probes`, a model.

**Showed as** `incomplete` where a later overlap should have been found: after a Ctrl-C inside a Python call, with stamps made in a signal handler, and after a spool gap with over 32,768 true keys (16,384 in Python).

**Cause.** The first two: a Python call could be left half done. The third: the table of true keys is bounded, and a gap ends only once every true flag has been raised again.

**Fix.** [Python calls commit in one step](python-signal-handler-hangs-threads.md). An interrupted raise has not happened, and an interrupted lowering is made again before the exception goes on.

A probe that has forgotten keys now writes a RESUME that says so. The checker then matches all that is known, which is everything but `NOT` terms with a key, and leaves the gap open.

**Still open:** those terms, and the forgotten keys. A probe may use 4 MiB, and keys that are never lowered would outgrow any table. A sum of the keys that did not fit cannot tell when all are down again, since a lowering may be a repeat.
Nor can anything smaller than the set: if two sets of true keys leave the probe in one state, lowering all keys of one must end the gap in one execution and not in the other.

**Cost.** RESUME has an argument, in version 2 of the history.

**Tests.** `MissingKeysTest`, `PythonProbeTest.aGapEndsInPartOnceTooManyKeysHaveBeenTrue`, `test_a_history_goes_on_whole_after_a_keyboard_interrupt_anywhere`, `test_a_lowering_is_recorded_though_an_interrupt_cuts_it_short`; expected to fail: `FlagsTest.aGapEndsOnceTooManyKeysHaveAllBeenLowered`.
