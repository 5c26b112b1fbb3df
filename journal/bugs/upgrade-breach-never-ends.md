# A breach that lasted across the upgrade never ended

Found by the tester of the clocks' fixes, a model, on real programs. No release has it.

**How it showed.** A host was 200 ms fast under 0.4.0. After the upgrade its clock was put right, but timed matches stayed gaps.

**Cause.** Breaches are now kept by host and clock. The new shipper's did not take the place of the one under the host's name alone.

**Fix.** It does, at no cost.

**Test.** `ClockRulesTest.aBreachFromBeforeVersion8IsTakenOverAndEnded`.
