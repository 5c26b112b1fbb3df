# A founder's old disk elected itself

Found by the tester of the stores, a model.

**How it showed.** A cluster grew from one node to three. The founder's backup from before that was put back. It elected
itself with no force, showed none of five detections, and the intact voters gave way to it.

**Cause.** Admission went by the old disk's own list of voters. With one voter nobody had to answer, even when the note
in memory showed the disk to be old. That list also overwrote the later one in `peers`.

**Fix.** A disk that is not proven current waits while anyone knows of a commit beyond the best log that answers. The
note and the observers count as witnesses. An only voter also waits for the other members and its `--peers`, unless it
has seen them leave, and listens for 3 s. A greeting now tells a node of the greeter's voters, and the leader greets
members that do not vote. Two leaders that meet in this way, and can both commit, say so in `status`.

**What does not work.** Nothing helps a founder that has rebooted, names only itself as a peer, and is reached by
nobody. Its disk, memory, options and network are those of a cluster that never grew, which must start by itself.

**Left alone.** If a user puts back a copy for every voter, and the notes show that the voters are still the same, they
go on with no force, as before. The note now has a hash of the voters for that.

**Cost.** After a reboot or a move, a cluster of one node starts 3 s later. The leader greets up to 32 more nodes a
second.

**Tests.** `OnlyVoterTest`, `RollbackTest.disksThatAllGoBackGiveUpKnownCommitsOnlyAtAUsersWord`.
