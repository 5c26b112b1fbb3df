# One watch's `known` list stopped the ledger

Found by the tester of the guards, a model.

**How it showed.** With six variables and 100 entries, every other run lost its majority for minutes.

**Cause.** The ledger tried up to 10,000 orders of the variables for each entry and detection, as it applied them.

**Fix.** The checking node decides what is known, and logs it beside the detection. The search prunes by a bipartite matching, so interchangeable variables take one step each, and an old log replays quickly too. Only a `TableFailure` or an unknown version now stops a node at an entry. Any other fault refuses that entry.

**Cost.** A byte for each detection in the log. Entries of 0.4.0 are counted by the mended rule, so where that release was wrong, a node that replays them may count otherwise than one whose snapshot has them.

**Test.** `EntryOutcomesTest`, `OutboxTest.itDecidesWhatIsKnownBeforeTheCommit` and `ReplicaTest`.
