# A response under OpenTelemetry is a false alarm

Found by the tester of `adapters`, a model.

**How it showed.** A correct lock service was reported, with no sign of why.

**Cause.** No propagator is called for a response.

**Fix.** **Left open then.** Each request now counts as a response with no stamp, unless its span is a sampled `PRODUCER`, so the detection shows it.

**Not taken.** Stamping responses needs a module of the agent for each client library, and does nothing without the agent.

A gap in place of the count. The propagator is not told when a response comes, and a gap at the request is too early: it does not cover an end that follows the process's next request. So every later change of a flag would need one. Nor does it know that the stamp was lost, since the gRPC or HTTP adapter may carry it, as the manual advises.

**Test.** `StampPropagatorTest.aResponseIsCounted`. `aResponseIsStamped` is expected to fail.

**Since.** A response is [a standing doubt](../unseen-signals.md): `StampPropagatorTest.anOrderThatRestsOnAResponseIsAGap`.
