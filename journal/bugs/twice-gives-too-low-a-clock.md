# A detection of `TWICE` had too low a clock

Found by the simulation, in 3 of 2,000 seeds with watches on holds.

**How it showed.** A holder went on writing after its host had listed it, or its tail was lost. The other start's clock had too low an entry for it, mostly not marked as a bound.

**Cause.** A proof capped each entry at the last event read, since no start of a match follows another interval's end. A hold under `TWICE` never ends, so the other start may have heard of later events.

**Fix.** Once the hosts' lists are in, the report waits for records that can still come. If they are lost, the entry is a marked bound from Lamport times.

**Left.** By the code, a marked bound still stops at the last event read if the start follows a missing stamp, or a third process's lost or late records. It could be too low if the holder's tail is unread too. No run has shown it.

**Test.** `TwiceClocksTest`.
