# A leave ended before the spare had its vote

Found by the audit's `full-members-change`, on crowded cores.

**How it showed.** A node joined, and `cluster leave` of a dead voter exited with 0. Only two nodes voted. One of them was wiped next, and the ledger had no leader until the audit gave up.

**Cause.** The leave waited 6 s for a successor and then succeeded regardless, so that a dead spare would block nothing. It could not tell a slow spare from a dead one.
That play's delay was not traced. But with six busy ledgers on three cores, the end of a leave took 0.6 to 5.9 s in 18 tries, so 6 s left no slack.

**Fix.** `Succession` greets the members every 6 s, and takes the voters from the leader's answer. The leave goes on only if no seat is free that an answering member could take. After a minute it is refused, and can be repeated.
Silent members count as dead when the seats are worked out, or a live spare would be awaited for one of five seats where the leader wants three.

**Rejected.**

- Only a longer wait: it would still end in a false success.
- Awaiting dead spares too: `status` already shows those, and they would block the removal of other dead nodes.
- Swapping the two seats in one change. That would also close the seconds in which two vote, while the command still runs. It needs new rules for a leaving leader and for zones, and was not tried.

**Tests.** `SuccessionTest`. Its spare answers but cannot apply, and without the fix the leave succeeds.
One play of `members-change` with the fix, on three cores where it needs four, ended with right answers. It failed the limit on delay: five detections took over 1 s, and at most 1.4 s.
