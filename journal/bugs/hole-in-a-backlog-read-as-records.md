# A hole in a backlog was read as records

Suspected by a model that read the code, and shown by a developer, a model, on the real programs.

**How it showed.** An overflow file was truncated or deleted while its probe still added to it. A match in the lost bytes was missed, at times with no gap of that process. The verdict was then `never-held` if its first peer had done enough work.

**Cause.** The probe wrote its next block at the usual offset, which left zeros before it. A zero is a valid record, a receive from the first peer, so no reader can tell.

**Fix.** The Java and Python probes do not write past the end of a file, unless the bytes between are released. They treat it as a full disk. The file stays short, so the shipper [reports the loss](truncated-backlog-late-for-ever.md).

**That left** a truncation in the microseconds between the check and the write, and anything else that puts zeros or other bytes in a file. Spool 3 gives each spilled block a checksum.

| where to put it | judgement |
| --- | --- |
| Make zeros an invalid record | A zero head and a zero delta are a real receive: from the first peer, which changes one flag between messages. It would cost the commonest record a byte |
| A table at the end of the file | Two writes for each block, and any truncation takes the checksums of the sound blocks with it |
| **Eight bytes after each block** | One write. It covers the history's id and the block's number, so a block from elsewhere fails too, and it is never zero |

A restart may continue a spool of version 2, in the middle of a file. The header says from which block on there are checksums, and since those blocks only move further back, both layouts fit in one file.
A sealer leaves the version alone, so that an older probe can still continue the history. The check for a short file stays: it is what makes a restart give up a history that can never be shipped.
A backlog that a probe of 0.3.0 spills has no checksums, and nothing can add them.

**Cost.** One more system call and a CRC-32 for each 8 KiB that is spilled.

**Test.** `HoledBacklogTest`, `BacklogChecksumTest`, and Python's `test_it_leaves_no_zeros_in_place_of_a_backlog_that_was_truncated`.
