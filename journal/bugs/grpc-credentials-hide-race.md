# Credentials hid a race

Found by the tester of the probes and adapters, a model.

**How it showed.** A client sent a call with a token and only then lowered its flag, and the run ended never-held.

**Cause.** The [fix for credentials](grpc-call-credentials-false-alarm.md) stamped again on gRPC's thread, which covered what the caller had done meanwhile.

**Fix.** The stamp is renewed only within the call's start, on its thread. Later, the first stamp stays, with a doubt if the probe's has changed.

**Not taken.** Telling the work of the credentials from that of the caller. A stamp covers its whole process.

**Cost.** This race and a handover within late credentials are both gaps.

**Test.** `BeneathTheAdapterTest.aChangeWhileACallWaitsForItsCredentialsIsADoubt`.
