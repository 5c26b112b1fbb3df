# The last events of a host that left uncompared lay after its breach

A known issue of 0.5.0.

**How it showed.** A host's clock was far ahead, and it lost power before it had been compared with the others. Its breach ended at the latest time
that any shipper had reported. Its last events were later than that, and could match under `WITHIN` or `FOR`.

**Cause.** A breach is a stretch of time, and nobody knows the last time of a host that has gone.

**Fix.** The run's clocks name such hosts, and no time of theirs is compared with another host's, whatever it is. Searches still prune by the
breach, so such a match may go unseen until the finish, when the breach covers the whole run and the watches are checked again.

A lease on the times that a shipper may ship would have bounded them too. But renewing it needs the ledger's majority, which pages must not.

**Tests.** `ClockRulesTest.noTimeOfABootThatLeftUncomparedIsComparedWithAnotherHosts`, which replaces a test that was expected to fail, and
`DifferingClocksTest.aHostThatLeftUncomparedIsComparedWithNoOther`.
