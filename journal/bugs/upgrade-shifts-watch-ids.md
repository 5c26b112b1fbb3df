# An upgrade gave verdicts to the wrong watches

Found by the tester of the guards, a model.

**How it showed.** Release 0.3.0 refused `TWICE leader@*`. After an upgrade that watch existed, and the next one had another's detection.

**Cause.** The log kept refused requests, and each replay parsed them with the present grammar.

**Fix.** A node now vets watches before it logs them, and the ledger checks only that no roster or watch came in between. `EarlierGrammars` keeps refused what versions up to 6 refused. A detection or conclusion that names another watch is refused.

**Cost.** The ledger's format is version 8. A log that 0.4.0 has already misread, and not yet replaced by a snapshot, goes back to the outcome that 0.3.0 gave it.

**Test.** `EarlierGrammarsTest` and `EntryOutcomesTest`.
