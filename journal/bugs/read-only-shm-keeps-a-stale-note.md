# A note that could not be erased went on vouching for an old disk

Found by the tester of the stores, a model, on three real nodes. No release has the store's mark.

**How it showed.** `/dev/shm` turned read-only while the nodes were stopped. They started, and A and B confirmed a history. A died, and a copy of B's store from that stop was put back.
B vouched, `cluster leave` of A ended with 0, and the history was gone.

**Cause.** A start believed a note that it could neither erase nor keep up. The ledger's mark shares the code and had the same hole.

**Fix.** `MemoryNote.read` gives nothing unless the note and its directory are writable.

**Cost.** A node with a read-only `/dev/shm` starts as one that has none: its store is in doubt, and its voter waits for those that are away.

**Closed later.** If `/dev/shm` became writable again and the disk was set back, [the old note matched the old disk](stale-note-retracts-detections.md).

**Test.** `MemoryNoteTest.aNoteThatCannotBeReplacedIsNotBelieved`, which needs root.

**Closed for the store,** which [keeps no note any more](../recorded-lengths.md). The voter's note remains.
