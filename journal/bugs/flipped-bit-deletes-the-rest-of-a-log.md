# One bad bit deleted the rest of a store's log

Found by the tester of the stores, a model, on one real node.

**How it showed.** A bit of one run's record changed. At the next start another run's intact records were dropped, and the file was deleted with no warning.

**Cause.** The first bad record always counted as the torn end.

**Fix.** The store looks for sound records at every later offset, since the bad bit may be in a length. If there are any, it replays them, warns, and sets the file aside.
A log that overwrote an older one always ends in megabytes of stale bytes, so a candidate must be well formed before its checksum is computed.
`LogReplay` holds back the pages behind a hole until a later record shows the hole to be confirmed.

The tester of this change, a model, read that the numbers of logs can start again over a spare file with the same salt. Such a spare is now deleted at the start.

**Not chosen.** Treating it as an unreadable log would leave a problem in `status` after the peers had repaired everything.

**Cost.** A start reads each log to its end, up to 64 MiB more.

**Still so.** A bad last record cannot be told from a torn write. The conversion from store format 1 still stops at a log's first bad record.

**Test.** `DamagedLogTest`.
