# One unreadable block in the store's log kept a node from starting

Found by the tester of `twins`, a model.

**How it showed.** A bit of `pages-N` flipped on Btrfs, which turns that into a lasting read error. Every start exited with 4, though the peers had all the bytes.

**Cause.** The replay stopped quietly at a bad checksum, but let a failed read through. So did the reading of a run's `starts`.

**Fix.** The store takes the pages before the error, and repair brings the rest. The error may pass, so the file is kept and tried again at each start, and `status` names it. The starts come again from the ledger.

**Cost.** A file that stays unreadable keeps its space, up to 64 MiB, until a user deletes it.

**Tests.** `UnreadableAtStartTest`.
