# A note that a start could not replace vouched for an old disk

Found by the tester of the leads, a model.

**How it showed.** A voter ran once with a read-only `/dev/shm`. Its disk was then set back to before that start, and
matched the old note. It went on with a voter that had been down, and five detections were gone.

**Cause.** The voter only warned that it could not erase its note, and voted all the same.

**Fix.** While such a note exists, its identity does not vote, forced or not. The node rejoins under a new identity if
the others have a majority. Otherwise it names the file that it waits for.

**What does not work.** A number that ties the note to one start goes back with the disk, and matches again. A second
note in `/tmp` may be on that very disk. After the fault, disk and memory are just as after a plain restart, so only the
start in between can act.

**Cost.** With another voter down, the ledger stops until the note is deleted or writable.

**Tests.** `ReadOnlyMemoryTest`, which needs root.
