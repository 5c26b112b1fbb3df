# `verify` refuted a late watch's outage, which stopped the trims

Found by a tester, a model. Release 0.5.0 has it too.

**How it showed.** `job[$k]@a AND NOT owns[$k]@b FOR 4ms` was added after a trim, and `b` had restarted just past the cut. The detection was true, but `verify` said that the outage "starts at another wall time".
The evidence said so too, and a refuted detection keeps its history, so the run was never trimmed again.

**Cause.** A blind watch cannot tell when the flag last fell, so it dates an outage from the trim. The verifier does not know that time. It went back through the prelude, and found an earlier one.

**Fix.** In a trimmed run, a start that lies between the verifier's and the restart is `unproven`. It is not `verified`, since the prelude may lack a later fall. Any other wrong start is still refuted.

**Cost.** A false start within that range is no longer refuted. Evidence that already says `refuted` stays as it is.

**Test.** `VerifierTest.anOutageAcrossARestartThatIsDatedFromATrimIsUnproven`.
