# The 131,073rd history stops a run's checker for good

Found by the design review, by a model, from reading.

**How it showed.** The checker threw at that history, and again each time that it was opened.

**Cause.** A point packs its history's number into 17 bits, and nothing else knew of that limit.

**Fix.** A history with no number is not read, and counts as one of a lost host. A history that hears from it is unreadable from there on. Both are gaps, and the rest is checked.

**Cost.** Matches with the histories past the limit, and with what follows a message from them, are missed, so such a run cannot end `never-held`. Any cost in time was not measured.

**Tests.** `HistoryNumbersTest` and `TooManyHistoriesTest`.
