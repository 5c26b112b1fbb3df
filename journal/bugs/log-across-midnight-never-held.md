# A log with no dates was misread across midnight

Found by the tester of `surfaces`, a model.

**How it showed.** With `--time-format HH:mm:ss.SSS`, or the slip `YYYY-MM-DD`, a real overlap at midnight ended `never-held`.

**Cause.** A time with no date was put on one day, and a time that steps back counts as the latest so far.

**Fix.** A part of a date is refused. Times of day are put on a dial, and the log starts after the longest stretch that no host's history and no message crosses (`Midnight`).
Adding a day at each step back was rejected: a host that first logs after midnight has none. A log that goes round the whole dial is refused.

**Cost.** A wait of 22 hours or more across midnight, or of 23 hours 55 minutes within a day, cannot be told from a step back.

**Test.** `MidnightTest`.

**A twin,** found by the tester of the cases' twins, a model: a weekday with no date was read and thrown away. It is refused, as any other part of a date is.
