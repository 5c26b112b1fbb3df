# One silent bootstrap broker lost stamps

Found by the tester of `clients`, a model.

**How it showed.** About every other handover stalled for 10 s, and was a false alarm.

**Cause.** Each callback made a new admin client, which picks one address at random.

**Fix.** The client stays while its consumer owns partitions. After 2 s without an answer, each address is tried in turn.

**Not taken.** Short timeouts in the client's settings passed with Kafka 4.4, but 2.8 still waited on the silent address.

**Test.** `PartitionOwnershipTest.aSilentBootstrapAddressKeepsTheStamps`.

**Since then.** The addresses are tried in turn only as the adapter connects, for a second each, while the consumer joins its group.
