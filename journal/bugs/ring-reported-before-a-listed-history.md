# A trace's ring was reported before a listed history had come

Seed 1454 of `CyclesTest.eachComponentHasItsShortestRingReportedHoweverTheHistoryArrives` gave two rings for one component. Both were real, but only one was due.

The sweep waited for a history with unread bytes, and for a name of the roster that had no history. A second history of one name was neither, while its host had listed it and none of it had arrived.
So the sweep went ahead, and then went back for the late arc.

In a trace, it now also waits for a history that is listed. In a live run it does not, as [the manual](../../docs/cycles.md#when-it-is-reported) says, since that host may be gone and would hold up every ring.
`cutwatch check` gives each name one history, so a user probably could not meet this.
