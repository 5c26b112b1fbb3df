# A history whose backlog was deleted stayed late for ever

Found by the tester of the probes' latest fixes, a model.

**How it showed.** A process closed while its shipper was behind, and its spool was then deleted. The run never settled. Its gap told the user to wait for the checkers.

**Cause.** The shipper reported a deleted spool only if the history had not ended, and only until it gave its list. An ended history was listed with bytes that it could never read.
The same followed if one overflow file was deleted, or if the spool was deleted after the list and its process then died.

**Fix.** A shipment notes that a read or a seal found its file missing. Once the run has finished or the host is to retire, and the process is gone, the shipper reports the history as lost.
All that could be read is stored first. Other failures, such as a lack of file handles, are still tried again.

**Cost.** None known. The cause in the gap now reads "its spool was deleted before the history was stored in full".

**Still open.** If the spool is deleted after the list and the shipper then restarts, the history stays late until it is abandoned. `status` names it, unless the run has a retention.
The list removes the history's mark, so the next shipper knows nothing of it. A fix would keep the mark until all is confirmed, and have a shipper look at the marks of finished runs. It has not been tried.
`DeletedBacklogTest.soItIsIfTheShipperThenRestarts` is expected to fail.

**Test.** `DeletedBacklogTest`.
