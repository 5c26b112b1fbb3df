# A successor's seal passed for a sign of life

Found by the tester of `clients`, a model.

**Showed as** a false alarm of a `WHILE ALIVE` watch with vector stamps, when a killed process was restarted before its shipper's next check.

**Cause.** A seal committed a record for each entry of the clock before its MARK, and the shipper takes growth for life.

**Fix.** A close or a seal commits all its records in one step, in both probes.

**Test.** `SealTest`.
