# An export or a wait outlasted a revocation

Found by the tester of the guards, a model, on real nodes. The tester of the operator's tools, also a model, found that a node which restarts with no majority served `status` to a revoked credential.

**Cause.** Only streams looked at the credential again. Other queries were checked once, before the node had even caught up. A restarted node's ledger is empty until it has.

**Fix.** Every write of an answer checks the credential. A node that has not caught up since its start refuses every issued credential with 503.

**Cost.** Until then, only the cluster's own credential gets that node's `status` and metrics. Bytes that are already in a socket still arrive.

**Tests.** In `AccessTest`: `aWaitGetsNoAnswerOnceItsCredentialIsRevoked` and `aNodeThatHasNotCaughtUpSinceItsStartTrustsNoIssuedCredential`.
