# Closing the client raced with a selector's stamp

Found by the tester of `adapters`, a model.

**How it showed.** A leader closed its selector, waited for the last line of `takeLeadership`, and closed the client. It was reported with its successor.

**Cause.** The stamp is left after the application's method returns, which the application cannot see.

**Fix.** On Curator's `CLOSING` event, the closing thread waits while the leader's thread is running, for at most 0.5 s. It does not wait for one that sleeps or waits, whose overlap is real.

**Not taken.** A method to call before the close: programs that follow the manual would stay wrong.

**Cost.** A `takeLeadership` that computes on for under 0.5 s after an early close is ordered before its successor.

**Test.** `HandoverTest`, both ways.
