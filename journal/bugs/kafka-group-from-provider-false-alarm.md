# Two groups shared one key if a config provider named them

Found by the tester of the connectors, a model.

**How it showed.** Their owners were reported for the key `${env:GROUP}/orders-0`.

**Cause.** `PartitionOwnership` read the raw settings.

**Fix.** Kafka's `AbstractConfig` resolves them first, for the group, the protocol and the addresses.

**Cost.** Each provider is asked once more.

**Test.** `FalseOwnersTest.aGroupThatAConfigProviderNamesHasItsRealNameInTheKey`.
