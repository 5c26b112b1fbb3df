# No cluster formed where a machine's own name is 127.0.1.1

Found by the tester of outside systems, a model, on real nodes.

**How it showed.** Each founder listened on loopback, and waited for the others for ever. Nothing said why.

**Cause.** A node binds whatever its name resolves to locally.

**Fix.** It refuses to start if that is loopback while a peer is not, and says what to give. Listening on every address unasked would open ports that the user did not choose.

**Cost.** None.

**Test.** `HostNamesTest.aNodeWhoseNameIsLoopbackOnlyToItselfSaysSo`.
