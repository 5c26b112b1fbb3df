# Curator's leases in one process counted as one hold

Found by the tester of the clients, a model.

**How it showed.** Four leases in two processes ended `never-held` for `AT LEAST 4 HOLDS`.

**Cause.** `OwnedFlag` counted owners itself and set the flag. Curator's locks and Kafka's consumers used it too.

**Fix.** Each owner has a hold. A lock or lease that is wrapped twice is still one.

**Cost.** An adapter of your own closes what `OwnedFlag.addOwner` returns, in place of `removeOwner`.

**Test.** Curator's `HoldsTest`.
