# A Curator release was retried ahead of its stamp

Found by the tester of `clients`, a model. 0.3.0, whose release waited for its write, did not have it.

**How it showed.** A holder's connection broke once as it released a mutex, while one of its own watchers ran for 6 s. The handover was reported as an overlap.

**Cause.** Only a callback, on ZooKeeper's event thread, queued the stamp again. Locks, leases and selectors delete in the foreground, and so retry without that thread.

**Fix.** The write that needs no callback starts with the release, not with the client's close. It hears of a lost connection when the delete does, and has no retry policy to sleep for. The callback stays, since it orders the stamp before a latch's delete in the background.

**Cost.** The release of a lock, lease or selector takes a pooled thread, and usually sends a second `create`, which finds the node there. It still waits for neither.

**Still open.** The two retries are on two threads. If the event thread is busy, and the adapter's thread is also stalled for longer than Curator's sleep and the reconnection, the delete goes first. Only a release that waits for its stamp rules that out, and it would outlast the application's retry policy.

**Test.** `HandoverTest.aStampIsWrittenAgainWhileTheEventThreadIsBusy`. `aReleaseIsStampedThoughTheAdaptersThreadStallsToo` is expected to fail.

The next tester found that a thread for every write gave a process with 1,000 latches 2,000 threads in an outage. With none, the tester after that saw a latch's second retry pass its stamp.
So all latches share one, which can leave a stamp waiting behind others: `SilentServerTest.latchesThatCloseMeanwhileTakeFewThreads` and `HandoverTest.soIsTheStampOfALatch`.

**Since then.** A stamp that is lost or overtaken is a doubt, so the second write and the wait in `close` are gone: see [turns](../handover-turns.md). The tests are those of `HandoverTest` that end in `LeavesADoubt`.
