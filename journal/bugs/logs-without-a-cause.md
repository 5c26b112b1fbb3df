# A refused shipper and a failed voter did not say why

Leads of testers of the cluster, which are models.

**How it showed.** A shipper with another cluster's credential logged no cause. A voter logged "stops voting for now: java.io.IOException".

**Cause.** A failed handshake closes the link, and a closed link's errors are not logged. The voter copied the message of a cause that had none.

**Fix.** A caller that does not trust a store's certificate warns, once for each address until it gets through. One with no credential at all sees only a closed link, so `ship` points to `--credential` when nobody answers. The voter names the cause's class.

**Tests.** `RefusedCredentialTest`, `SyncGateTest`.
