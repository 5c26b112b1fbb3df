# A run with a retention that fills the disks may never recover

Found by the tester of the promises, a model. **Open.**

**How it showed.** One host's shipper was killed, which held trimming back, and the other host filled the disks. The shipper came back with 400 bytes that would have released 87 MB. They were never stored.

**Cause.** The trim needs that history, and a full store takes none.

**Tried.** [Room for the checkers](report-fails-on-full-disks.md) keeps them at work, but the wait stays, even once the watch is removed: a base must be a consistent cut, and the flood had heard from the late host.

**Not built.** Room that is kept for late hosts. A store writes the pages of all streams to its log in one batch, so the flood's pages would ride with them and use it up. It would first have to drop a flood's unconfirmed pages.

**Test.** `HistoryFillsDiskTest.historyThatWouldLetItBeTrimmedIsStillTaken` is expected to fail.
