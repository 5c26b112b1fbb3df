# A former leader served entries that were never committed

Found by the tester of the leads, a model.

**How it showed.** A leader was cut off with a long uncommitted tail, and then received a snapshot from within it. An observer that copied from it had other watches and verdicts than the cluster.

**Cause.** Ratis keeps any file of the log that reaches beyond a received snapshot, and every reader took what the log had.

**Fix.** A log that lacks the snapshot's last entry is cut there first, so Ratis deletes all of it. A start drops such a tail that release 0.4.0 left under its latest snapshot. No reader needs a rule of its own.

**Tried.** Installing a snapshot under a log that has its last entry, and keeping the rest, as Raft describes. Ratis's next append then never ends. Such a snapshot is now answered as already installed.

**Cost.** None.

**Test.** `LateMessagesTest`.
