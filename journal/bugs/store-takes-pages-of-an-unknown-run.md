# A store took pages of a run that it had not heard of

Known from the code for a backup that is taken at such a moment. A fixer, a model, then found a plainer way, and showed it on three real nodes.

**How it showed.** A shipper ran through a restore that lost its run, with a history still to send. It sent that to the restored stores before a majority had told it of the restore.
The name was used again, with a clean spool, and the old history gave the new run a false alarm.

**Cause.** A page names its run but not the run's time of start, and a store took any page. Only the runs that its node had heard of were [told from namesakes](restored-store-feeds-a-namesake-run.md).

**Fix.** One rule: a store gets a run's bytes only once it has noted that run. Its node saves the time of start before it hands the store the view. A shipper sends a stream only to stores whose own view has the run with that time,
and a store fetches nothing of a run that its view lacks.

A twin, by reading: a log that could not be read while a lost run was set aside could bring that run's pages back at a later start. Such a log is now set aside too.

The change made one healthy run of `OneBadNodeTest` faster, so its faulty twin, which took as long as before, passed its limit. That showed an older delay: a store that had stopped reading from shippers still waited for them before it fetched from a peer.
It no longer does. Ten of the first 400 seeds, none among the test's 30, still exceed that limit, as some did before.
They give a store room for 128 to 512 unconfirmed bytes, so that room sets the pace, and nothing waits for the bad node. With the real 64 MiB all 400 keep the limit, and the test plays three of them so.

**What is left.** If the disk refuses the note, [the store writes no pages](refused-start-feeds-a-namesake.md). A store of 0.3.0 has no notes until its first start.

**Cost.** A run's first pages wait for one small synced file on each store, and up to 0.1 s more for a store whose ledger lags.

**Tests.** `DispatcherTest.aStoreGetsNoPagesUntilItKnowsThisVeryRun`, `LostRunsTest`, `RunStartsTest` and `NamesakeRunsTest.thosePagesStayOut`.
That last one used to delete `runs-started` from a backup, to stand for a state that can no longer arise. It now plays the shipper's way, but that is a race which one node can win without the fix, so `DispatcherTest` is the proof.
