# A standby that shares its primary's name was a false outage after a trim

Found by the tester of the verdicts, a model.

**How it showed.** Two processes were named `db`, and one had the flag but for half a second now and then. A checker that started from a base reported an outage of the other, from the start until now, under `shard[$k]@driver AND NOT primary[$k]@db FOR 3s`. `verify` called it verified.

**Cause.** A prelude keeps only a flag's last raise. `Namesakes` allows for that once the key index has reached that raise. But it stopped waiting as soon as the index had passed any record that was late enough. The verifier took the prelude's raise for the first one.

**Fix.** `Namesakes.areKnownUntil` waits for all of a namesake's prelude. The verifier calls an outage unproven if the namesake's raise that ends it is in a prelude.

**Cost.** A right outage is also unproven, once that raise has been trimmed.

**Tests.** `TrimmedNamesakesTest`, and `VerifierTest.anOutageThatANamesakeEndedInTrimmedHistoryIsUnproven`.
