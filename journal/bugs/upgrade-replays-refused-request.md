# An upgrade accepted a request that had been refused

Found by the tester of `operator`, a model.

**How it showed.** 0.2.0 refused a watch with `WITHIN 1h`, and took the same list with `60m`. After the upgrade the refused list stood, and the other's detection was gone.

**Cause.** The log keeps a command but not its outcome, and the state machine parses conditions. The language had grown.

**Fix.** As an entry of ledger format 3 or 4 is read, a condition that its release could not parse is made one that never parses.
Any later change to what a command accepts must likewise leave old entries as they were.

**What is left.** A cluster that 0.3.0 already replayed the wrong way, and that has taken no snapshot since, would change back. No entry says which way it went.
Deleting any run on 0.3.0 takes a snapshot, so the changelog gives that step.

**Test.** `EarlierGrammarsTest`.
