# Losses that stay, and what is promised in their place

Six rows of lost data could not be closed. Each had a test that was expected to fail for ever, which guards nothing: it would fail just the same if the product began to delete what was left, or to say `never-held`.
So each is now stated once, in the [fault model](../docs/guarantees.md#fault-model), and tested for two things: the loss is named, and nothing that survives is deleted.

For each, here are two executions that leave the same records and need different actions.

| fault | one execution | the other | what would tell them apart, and its price |
| --- | --- | --- | --- |
| [Two of three voters' disks are lost](bugs/two-of-three-disks-lost.md) | C is down. A and B commit a detection, and lose their disks | They commit nothing, and lose their disks | Committing on all three. The ledger would stop whenever one node is down |
| A voter is set back with its memory | A and B commit while C is down. A stops, and B goes back to before that | B's process restarts, and nothing was committed. B and C must go on | Waiting for every voter after any restart. One dead node and one restart would stop the ledger |
| A disk returns to a machine that it had left, with no reboot | B's disk runs elsewhere as a copy and commits with A. An older image of it then returns to the first machine's note | It never left | The same |
| A user forces an old disk | Silent A has later commits | It has none, and is gone for good | Nothing: the user forces because A cannot be asked |
| The only two disks with some history are lost | C is down. A and B confirm bytes, the spool frees them, and both disks go | no second one is needed: the bytes are nowhere | Confirming at three, which stops all shipping while a node is down. Freeing spools only at three would fill them in a long outage, and trade a double fault for a single one |
| A host loses power before shipping, or [fills its spool](bugs/full-spool-is-a-gap.md) | A flag rose in the lost stretch | It did not | Syncing before a call returns, or waiting for room. The application would wait for the debugger |

## The tests

| fault | test |
| --- | --- |
| two voters' disks | `LostMajorityTest.WithCommitsOnTheLostDisksOnly` |
| memory set back, or a disk that returns. To the voter, both are a note that matches an old disk | `RollbackTest.commitsThatAMachineForgotWithItsMemoryAreKeptByTheVoterThatHasThem` |
| a wrong force | `RollbackTest.aWrongWordIsShownTheSilentVoterWhichKeepsItsCommits` |
| two stores' disks | `TwoLostDisksTest.WithTheStores`, and the simulation, which holds each write-off to what the disks have |
| power, a full spool | `PowerLossTest`, `FullSpoolTest` |

## The weaker promise did not hold either

Writing those tests found two ways in which the voter with the lost commits came back, said nothing, and lost them too.

**The same term twice.** Voters that were set back with their memory begin no new era, and so use the same terms again. The returning voter asked the leader only whether it had an entry of that term and index.
It had, with other content, so the voter rejoined with a log that differed from the others' for good. It now sends the entry's checksum too.

**A commit that it had not heard of.** A follower learns of a commit a moment after it has synced the entry, and remembers that across a reboot only to within a second. It compared only what it knew to be committed, and
truncated the rest. Now, if a later era has taken the place of its last entry, it keeps its files. That can be a false alarm, for entries that were never committed. It costs a directory and a line in `status`.

**What is left.** With no new era, the leader can compare only an entry that is still in its log. Keeping a checksum of each of the last 262,144 entries in every snapshot would move that limit, and not remove it.
Keeping the files of every voter that returns after a snapshot would remove it, but doubles the ledger's room after each long absence, which is often due to a full disk. We did neither. [A checksum for each term](bugs/lost-commits-overwritten-unsaid.md) later took their place.
