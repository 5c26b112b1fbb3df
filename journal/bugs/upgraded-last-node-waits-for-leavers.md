# An upgraded cluster of one node waited for nodes that had left

Found by the tester of the ledger's fixes, a model. No release has it.

**How it showed.** Two of three nodes left under 0.4.0. The last was upgraded and rebooted with its old `--peers`, and
waited for them.

**Cause.** [An only voter waits](grown-founder-goes-on-alone.md) for the peers that `ledger/members` does not show to
have left, and 0.4.0 wrote no such file.

**Fix.** Without the file, the node goes by the voters that its log has dropped, and the founders that its snapshot
lacks. When a member leaves, it also notes its other peers that are no members.

**Cost.** A peer that joined and left before the last snapshot of 0.4.0 must still be taken out of `--peers`.

**Test.** `OnlyVoterTest.aClusterThatHasShrunkToOneNodeStartsByItselfAfterAReboot`.
