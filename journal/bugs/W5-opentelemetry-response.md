# A response under OpenTelemetry is a false alarm

Found by the tester of `adapters`, a model.

**How it showed.** A correct lock service was reported, with no sign of why.

**Cause.** No propagator is called for a response.

**Fix.** **Still open.** Each request now counts as a response with no stamp, unless its span is a sampled `PRODUCER`, so the detection shows it.

**Not taken.** Stamping responses needs a module of the agent for each client library, and does nothing without the agent.

**Test.** `StampPropagatorTest.aResponseIsCounted`. `aResponseIsStamped` is expected to fail.
