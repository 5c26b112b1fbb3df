# A node that is no voter waited seconds for a paused one

Found by the audit's `spread-node-paused`. `varied-spread-node-paused` had failed in a like way before.

**How it showed.** The ledger's leader was paused, and one share's detections came up to 2.8 s late. The record shows that the only node with no vote showed nothing new for 2.7 s.

**Cause,** by reading. An observer waited 100 ms longer for each round in which it had applied nothing, as while a cluster starts or is down, up to 10 s. An answer reset that for the voter that gave it, but not for the rest of that round.
So at the first fault after a start, the next voter that it asked got the long wait.

**Fix.** There is one wait. It grows only when a request times out, and any answer resets it.

**Test.** `ObserverTest`.
