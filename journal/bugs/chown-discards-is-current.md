# A change of owner discarded a user's word

Found by a model that read [the fix for a leftover `is-current`](leftover-is-current-retracts-a-detection.md), which had caused it.

**How it showed.** A user restored a voter, created `is-current`, and ran `chown -R`, as Kubernetes also does at each mount. The node removed the file and went on waiting.

**Cause.** The copy was dated by a change time, which a change of owner or mode resets.

**Fix.** If the word's own change time shows such a change, the copy is dated by the birth times of its files. A word that came with the backup is still older than those.

**Cost.** None. Where Java can read no birth times, the file must still be created last.

**Since then** [a command](../forcing.md) has replaced the file, and this fix and its tests have gone with it.
