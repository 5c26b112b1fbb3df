# The check of proofs refused a right outage of a late watch

Found by the tester of the verdicts, a model. No release had it.

**How it showed.** `NOT primary[1]@db FOR 3s` was added after a trim, and `db` restarted 2 s into an outage of 14 s. The watch ended `incomplete`, with "Cutwatch caught a bug of its own".

**Cause.** A blind watch showed the restart as the outage's start, even if it had seen the flag fall. `Durations` rightly counted from the fall, so the detection as shown was too short, and `ProofCheck` refused it.

**Fix.** `Outages.startMicros` goes back across restarts as far as the watch has seen, as `Durations` does. The check stays as strict.

**Cost.** None.

**Test.** `BlindnessTest.anOutageGoesBackAcrossARestartAsFarAsItIsKnown`.
