# A re-arming hid the gaps of the arming before it

Found by the tester of `history`, a model.

**How it showed.** With a retention, a new process raised a flag before it had heard of trimmed history. The watch was re-armed, and the run ended `never-held`.
A watch that was added after a trim lost its gap in the same way.

**Cause.** The ledger filtered an ended arming's gaps by the `since` of the current arming.

**Fix.** A gap belongs to its arming. The checker filters each arming's gaps by that arming's own `since`, and the ledger only joins them.

**Cost.** Re-arming no longer sheds a gap: removing the watch and adding it with `--since` does. A watch's conclusion is joined when it is read,
so a stored run that showed `never-held` for this reason now shows `incomplete`.

**Test.** `RearmingRulesTest.anEarlierArmingKeepsAllItsGaps`, with `TrimGapsTest` for the checker's part. It replaces a test that demanded the filter.
