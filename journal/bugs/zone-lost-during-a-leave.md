# The loss of a zone during a leave stopped the ledger

Found by the tester of the stores, a model.

**How it showed.** Between a voter's dismissal and its spare's seating, two zones had two votes each. A ledger of three had only two voters then.

**Cause.** The leave took two changes of the voters.

**Fix.** A spare displaces a leaving voter as it does a dead one, in one change. A leave dismisses a voter only if no live spare is due its seat.

**Cost.** While another voter is silent, a leave with a spare waits until that one answers or counts as dead, which takes 30 s.

**Test.** `SuccessionTest`.
