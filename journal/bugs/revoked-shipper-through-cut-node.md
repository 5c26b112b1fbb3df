# A revoked shipper's history got in through a node that was cut off

Found by the tester of the record, a model.

**How it showed.** A node was cut off from the other nodes, but not from the shippers. It took pages from a credential
3 s after its revocation. Once the network had healed, they were confirmed, and gave a detection.

**Cause.** A store went by the revocations that its node knew, however long it had been out of touch.

**Fix.** Once a node has been out of touch for 1.5 s, its store closes the links of issued credentials. It gives no
refusal, so their shippers turn to other stores and keep trying.

**Cost.** While the ledger has no majority, the history of such shippers waits in their spools. A node that is cut off
at the moment of a revocation still takes the credential for about two seconds.

**Tests.** `AccessTest.aStoreThatCannotHearOfRevocationsHangsUpOnIssuedCredentials`.
In `GateTest`, `norDoesOneThatWasCutOffASecondAgo` is expected to fail.
