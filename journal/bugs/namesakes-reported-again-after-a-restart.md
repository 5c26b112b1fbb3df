# A checker that started anew reported a combination of namesakes again

Found by `ManyNamesakesTest`, at seed 15000000000171, once its checkers drew small limits. The code of 0.5.0 has it too.

**How it showed.** While few processes share names, each combination is an instance. Beyond 64, one instance stands for all. A checker that began at a base, with all the namesakes
already there, reported a combination under that one instance, although the ledger had it under its own.

**Cause.** The sweep asked only its own checker whether the combination had been reported.

**Fix.** It asks the ledger too.
