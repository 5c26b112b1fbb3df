# A restart that was paused at the finish was listed as ended

Found by a model that read the shipper.

**How it showed.** A restarting probe had seen that its run was not finished, and was paused before it wrote RESTART. After 5 s the shipper gave its complete list, with
that history at its closing mark. Checkers take such a history for final, though the process went on to record.

**Cause.** The shipper waited without limit only for a spool that was still empty.

**Fix.** It waits for every spool that a probe is opening or closing.

**Cost.** A process that is paused inside `open` or `close` holds up its host's list, as one paused anywhere else holds up the verdict.

**Test.** `ShipperTest.aHistoryIsNotListedAsEndedWhileARestartHoldsIt`.
