# In Go, many gauge keys made a flag's holds a gap

Found by the tester of the clients, a model.

**Showed as** `incomplete` instead of a detection, when an unrelated gauge had 40,000 keys.

**Cause.** Gauges and flags shared one limit on remembered keys, so the flag's only true key was forgotten.

**Fix.** Gauges have a limit of their own, of 50,000 keys, as in Java.

**Cost.** A probe may remember that many more keys.

**Tests.** `TestManyGaugeKeysCostAFlagNothing`.
