# Every port spoke TLS 1.2 too

Found by the tester of `surfaces`, a model.

**How it showed.** A client limited to TLS 1.2 got an answer from the API, the store, the ledger and the viewers' port.

**Cause.** A context for `TLSv1.3` enables the older versions too.

**Fix.** Each server enables only `Credential.PROTOCOL`. A viewer or a Prometheus that has no TLS 1.3 can no longer connect.

**Test.** `PortsTest.everyPortSpeaksOnlyTls13`.
