# Credentials with roles

## The problem

One self-signed key was on every node, host and laptop. It never expired, any holder could delete a live run, and nothing recorded who had.

## Choices

**The old credential is the issuer.** Clusters then upgrade with no step. Its certificate is not marked as an authority, so Cutwatch checks the one signature itself, in place of building a PKIX path. Chains are never longer than that.
A new authority would have meant new files on every machine. Tokens would have been a second mechanism beside the certificates that both ports already ask for.

**Expiry and revocation are checked after the handshake.** A failed handshake tells the client nothing. After it, the node can say "expired at ...", and can also end links that are already open.

**Closed unless listed.** The usual TLS context takes only the cluster's own certificate, so the ledger's port and the soak's agent needed no check of their own. Only the API and the store ask for the wider one. A route that is not in `AccessGuard` is for nodes alone.

**The cluster's own credential does not expire.** A clock that jumps would otherwise cut the nodes off from each other.

**A missing credential is named by the client.** The node could answer plain HTTP with a 401, but that opens its HTTP parser to anyone. When every node hangs up, the client tries one TLS handshake to learn why.

**An act is in the same ledger entry as its command.** So no deletion lacks its record, and no refused one has a record. Each project has its own 1,000, so that none can push out another's.

## Pages of an unknown run

A store cannot tell whose a run is before it has heard of it. Taking such pages would let one team write into another's future run.
The first draft closed the link. But after a restore a shipper keeps sending pages of a run that is gone, and needs an answer on that same link to learn so, which it might never get.
Now the pages are dropped, and the link is closed only once the run appears, so that the shipper sends them again.
