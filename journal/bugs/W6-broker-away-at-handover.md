# A handover's stamp was lost while the broker was away

Found by the tester of `adapters`, a model.

**How it showed.** A consumer closed during a pause of 13 s, and was reported with its successor.

**Cause.** The write gave up after 10 s, while the consumer went on to leave the group.

**Fix.** The write is retried for five minutes. An owner marks its partitions as held, and a successor that finds a mark waits up to 3 s for the stamp that replaces it. Stamps that cannot be read or stored are a gap. **Still open** if the owner closes its probe and exits before the broker is back.

**Why the rest stays open.** The broker then moves the partition because a session timed out, and nothing of the owner reaches it. An owner that was cut off, and let go only after its successor began, leaves the same records but for their wall clocks.

**Not taken.** A gap for each mark that stays: a kill or a pause leaves one too, and those have right verdicts. Joining releases and acquires in the checker would mend the rest, but needs a new kind of record.

**Cost.** One more write at each assignment, and 3 s at one that follows a kill. All members of a group need the new adapter.

**Test.** `PartitionOwnershipTest`. `anOwnerThatExitsWhileTheBrokerIsAwayHandsOverCleanly` is expected to fail.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
