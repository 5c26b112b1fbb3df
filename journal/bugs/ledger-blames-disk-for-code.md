# The ledger took a fault of the code for one of the disk

Found by a model that read the code.

**How it showed.** An entry that a node could not read stopped its voter. `status` said that it waited for its disk, and
after 30 s the files counted as damaged. A bug in sending or copying entries was retried with no word.

**Cause.** Three loops caught every exception alike.

**Fix.** An entry that fails while the table works is a fault of the code. `status` names it, and it never counts against
the files. `status` also names any failure to send or copy that has no `IOException` behind it, once it has lasted 3 s.
The loops still try again, because Ratis throws such exceptions for a moment whenever its server stops.

**Cost.** None.

**Tests.** `UnreadableEntryTest` and `CodeFaultsTest`.
