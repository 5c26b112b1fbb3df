# A call was stamped before its credentials ran

Found by the tester of the clients, a model.

**How it showed.** Credentials fetched a token from one server, which was reported with the server that was shown it.

**Cause.** gRPC applies credentials beneath every interceptor. Kafka runs serializers there too.

**Fix.** A call with credentials is stamped again when its stream is created. A Kafka record's stamp is taken when the producer first reads the header.

**Cost.** gRPC asks for credentials only once it has a connection. What the client does until then is ordered before the call.

**Test.** `BeneathTheAdapterTest.aCallsStampCoversWhatItsCredentialsDid` and `KafkaStampsTest.aRecordsStampCoversWhatItsSerializerDid`.
