# A long wait within one day was taken for a clock's step back

Found by the tester of `hosts`, a model. [The fix for midnight](log-across-midnight-never-held.md) had caused it.

**How it showed.** An interval from 00:30 to 23:00 had no length, and its watch ended `never-held`.

**Fix.** A step back over midnight is believed up to 5 minutes, where it was 2 hours. A larger one goes forward, as the times read.

**Test.** `MidnightTest.anIntervalMayLastNearlyAllDay`.
