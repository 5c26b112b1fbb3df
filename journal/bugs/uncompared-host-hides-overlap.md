# An uncompared host hides an overlap between two that were compared

Found by the tester of the last fixes, a model. It was caused by [an earlier fix](false-alarm-before-clocks-are-compared.md), and is open.

**How it showed.** One host ran a short job, its shipper stopped, and the nodes restarted in turn. Two other hosts then held a lease at once for 1 s. `WITHIN 0ms` and `FOR 500ms` gave a gap and no detection, although those two clocks had been compared. If the first host was killed, the overlap came before it was abandoned. If it retired, the overlap came in the others' first 3 s.

An upgrade from 0.4.0 shows it with no fault, if a host of the live run had retired. The old shippers of the others never reported their timekeepers, so overlaps during the upgrade were gaps.
The same tester saw a later host's first 3 s become a gap after a lone clock had been set. That still shows after [the fix for such breaches](clock-step-stops-trimming.md).

**Cause.** `RunClocks.toClocks` gives one breach for all pairs of hosts, although it knows which clocks are apart. That breach used to come only at the finish, after the detection.

**Fix.** None was tried. A breach would have to name its clocks, in the ledger and in the checker. The earlier fix stays, since a false alarm is worse than a gap.

**Test.** `ClockRulesTest.anUncomparedHostIsNoBreachBetweenTwoThatWereCompared` is expected to fail.
