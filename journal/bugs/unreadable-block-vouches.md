# A replaced store vouches while the only other copy has an unreadable block

Found by the tester of the newest cluster fixes, a model.

**How it shows.** Two nodes confirm a history, and one's store is replaced. Reads of the other's first blocks fail for a while. All vouch, the holder dies and leaves, and the history is gone, though the holder's disk has it.

**Cause.** A file counts as unreadable only if its directory is. The holder offers only what lies before the bad block, so the replaced store misses nothing.

**Still open.** A fix was drafted, but not tested in time. It counted a file while it lacks a block that has not proved wrong. That has three catches:

- A store does not fetch blocks of a group that has moved away, so a bad sector there would keep the doubt for good, unless it asks the owners.
- The doubt must start when the file is set aside, and not at the first try.
- `status` advises `abandon` only when no node has a doubt, so a bad sector in an only copy would hide that advice.

**Test,** expected to fail: `ReadErrorTest.aBlockThatCannotBeReadIsADoubt`.

**Closed.** A leave now waits until the nodes that stay have [read back what was confirmed](../recorded-lengths.md). `ReadErrorTest.aBlockThatCannotBeReadIsNeverVerified` takes that test's place.
