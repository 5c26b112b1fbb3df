# A host's first pages waited half a second for each silent store

**How it showed.** In the simulation, once hosts had clocks. With the first three stores silent, a run's first pages came over a second late.

**Cause.** Pages wait until a timekeeper has compared the host's clock. While too few answered, the shipper dialled one store more every half second.

**Fix.** It dials six more at once, and keeps the first two in the common order that answer. The first half second remains, since every host dialling every store at its start would be a storm of handshakes.

**Test.** `AbsentClocksTest.firstPagesWaitOnceForAllTheStoresThatArePaused`, which failed before.
