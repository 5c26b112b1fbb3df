# A hole in a backlog was read as records

Suspected by a model that read the code, and shown by a developer, a model, on the real programs.

**How it showed.** An overflow file was truncated or deleted while its probe still added to it. A match in the lost bytes was missed, at times with no gap of that process. The verdict was then `never-held` if its first peer had done enough work.

**Cause.** The probe wrote its next block at the usual offset, which left zeros before it. A zero is a valid record, a receive from the first peer, so no reader can tell.

**Fix.** The Java and Python probes do not write past the end of a file, unless the bytes between are released. They treat it as a full disk. The file stays short, so the shipper [reports the loss](truncated-backlog-late-for-ever.md).

**What is left.** A truncation in the microseconds between that check and the write, and probes of 0.3.0. A spool has no checksums.

**Cost.** One more system call for each 8 KiB that is spilled.

**Test.** `HoledBacklogTest`, and Python's `test_it_leaves_no_zeros_in_place_of_a_backlog_that_was_truncated`.
