# A detection of `TWICE` had too low a clock

Found by the simulation, in 3 of 2,000 seeds with watches on holds.

**How it showed.** A holder went on writing after its host had listed it, or its tail was lost. The other start's clock had too low an entry for it, mostly not marked as a bound.

**Cause.** A proof capped each entry at the last event read, since no start of a match follows another interval's end. A hold under `TWICE` never ends, so the other start may have heard of later events.

**Fix.** Once the hosts' lists are in, the report waits for records that can still come. If they are lost, the entry is a marked bound from Lamport times.

**The rest of it.** Reading the code showed two more cases, and scripted runs then gave a bound of 2 for a true entry of 4 in both. In each, the holder's tail is unread.

| what else is missing | why the bound was low | now |
| --- | --- | --- |
| a third process's records, lost, late or trimmed | the Lamport bound was used only if the holder's own tail was lost for good | it is used whenever the records cannot rule the tail out |
| a stamp | the receive leaves the hearer's Lamport time as it was, so that bounds nothing | the bound is the most events that a history can have |

Neither applies if the wall clocks put every other start before the holder's unread events. Waiting for that instead would not do: a lost tail never comes.
The oracle now lets the `until` of such a hold lie beyond its process's last event, if the cut has a bound. The trimmed case has no test of its own.

**Test.** `TwiceClocksTest`.
