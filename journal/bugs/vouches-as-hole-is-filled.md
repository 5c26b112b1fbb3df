# A leave kept 18 KB of 7 MB of confirmed history

**How it showed.** C had the only copy of 7 MB behind a hole, and B's disk was replaced. C filled its hole, and died while the others were still copying. `cluster leave` of C ended with 0.

**Cause.** C said that it had nothing unoffered a moment before B counted its longer offer. B vouched for its copies in that moment, and never took it back.

**Fix.** No further patch. The ledger now [records what was confirmed](../recorded-lengths.md), and vouching is gone.

**Tests.** `LastCopyTest`, `LeaveTest`, `HandoverRulesTest`, and the simulation's invariant.
