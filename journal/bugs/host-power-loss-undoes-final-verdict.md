# A host's loss of power undid a final verdict

Found by the tester of `operator`, a model.

**How it showed.** A run ended `never-held`. Two seconds later its application host lost power. When its shipper came back, the run read `incomplete` for good.

**Cause.** Neither a spool's header nor its deletion is synced. The spool came back as it was at its creation, and the shipper reported it lost. A host that had retired had the same fault.

**Fix.** Before it lists ended histories at the finish or at SIGTERM, a shipper syncs one file with their ids and lengths (`DeliveredFile`). A spool of an earlier boot is whole if that file names it, unless
its header is longer or shows an unrecorded change. A restart syncs the header, so none can hide. Syncing each spool would take a sync for each process, and the ledger cannot tell an ended history from an unfinished one.

**What is left.** The file is skipped on a full disk. A history that was listed unconfirmed, after 5 s of waiting, gets into it only a tick after its confirmation.

**Cost.** Three syncs before a host's list, and before each later batch of endings.

**Test.** `PowerLossTest`, in which history that was never shipped is expected to be lost.
