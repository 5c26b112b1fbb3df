# Disks that history had filled left no way to delete a run

Found by the tester of `operator`, a model.

**How it showed.** Three equal disks filled together. A few hundred queries later the ledger stopped, and `cutwatch delete`, the only way to make room, got no majority.

**Cause.** The store and the checkers' files took a disk to its last byte, and every query appends to the ledger's log.

**Fix.** They leave the last 32 MiB, or an eighth of a smaller disk, to the ledger (`Headroom`). A file of ballast was rejected: the store's retries would take whatever it freed.

**Cost.** That much less history on a disk, and two or three more system calls for a write. Another program can still fill the disk.

**Test.** `HistoryFillsDiskTest`.
