# A forked child matched an interval that ended before the fork

Found by the tester of `probes`, a model.

**Showed as** a false alarm on any watch with a part of only `NOT` terms, once a Python process forked.

**Cause.** Such a part holds from a history's start, which came before the child heard its parent's stamp.

**Fix.** A child's OPEN says that it is one. It then has no interval until a RESUME, which the probe writes after the parent's stamp. The checker and `verify` follow that.

**Cost.** One more bit in OPEN, in version 2 of the history.

**Tests.** `ForkedChildTest` and `VerifierTest.aForkedChildsFirstIntervalStartsAtItsBirth`.
