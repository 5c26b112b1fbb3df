# A slewed timekeeper compared nothing, which counted as agreement

Found by the tester of the clocks, a model.

**How it showed.** With the nodes' clock slewed by one twelfth, hosts that were 500 ms apart had no breach, and every verdict under `WITHIN 0ms` was wrong.

**Cause.** Each reading contradicted the one before, so each looked like a jump, and readings from either side of a jump were passed over.

**Fix.** A timekeeper keeps each host's last 5 s of readings, and compares the earlier host's reading with the two of the other that enclose it. A newcomer gets no answer until it can be compared with all. A shipper whose offset moves asks more often.

**Not chosen.** Calling it a breach would let the nodes' clocks cause gaps. Interpolating is wrong for a jump.

**Cost.** Up to 20 questions a second while a clock is slewed fast, and then up to 5 s before a newcomer ships.

**Test.** `ClockWatchTest.hostsAreComparedWhileTheNodesClocksAreSlewed`.
