# A disk that was set back in place passed for current

Admitted in the manual, and shown by the tester of `history`, a model.

**How it showed.** Two voters committed while the third was down. One was set back and started with the third. After 2 s they went on without the commits, and the voter that had them followed.

**Cause.** Nothing on a disk can show such a rollback, and the only witness was away.

**Fix.** The evidence is kept off the disk. Before a voter promises anything, it notes that in `/dev/shm` (`MemoryMark`). A disk that has reached its mark is current. Any other waits for a
majority without it, or for an answer from every voter. `is-current` is the way out, but no longer outweighs the mark. A voter whose commits a leader lacks says so, and sets its files aside.

**Tried.**

- Always waiting for all voters is as safe, but then each restart of a process stops a cluster that has one node down. A seal of a clean stop proves nothing, since it is set back with the disk.
- Letting voters in, best log first, was not enough. In 2 runs of 16, the best voter let the old disk in and then stopped, and the other two elected a leader. Such a voter now supports no log worse than the best that it saw.
- After a wrong `is-current`, both sides used the same term, so Raft took different entries for equal and nobody noticed. A disk that is vouched for now skips a million terms.
- The mark first took each commit that a leader announced for a fact. Among three voters it announces them in advance, so a sound disk was set aside as contradicted. Only applied entries count now.

**Not mended.** A machine whose memory is set back too, or a disk that returns, set back, to a machine that it had left. Nothing in reach of the node then differs from an honest restart.

**Cost.** With one voter of three down, a reboot of another, or a new container, stops the ledger until the first answers or a user steps in. Each commit costs a write to shared memory, and each voter leaves 4 KiB there until the next boot.

**Tests.** `RollbackTest`, `VoteAdmissionTest`, `VoterTest.itStopsAtALeaderThatContradictsWhatItHasCommitted`.
