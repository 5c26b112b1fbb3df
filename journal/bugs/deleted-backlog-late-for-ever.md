# A history whose backlog was deleted stayed late for ever

Found by the tester of the probes' latest fixes, a model.

**How it showed.** A process closed while its shipper was behind, and its spool was then deleted. The run never settled. Its gap told the user to wait for the checkers.

**Cause.** The shipper reported a deleted spool only if the history had not ended, and only until it gave its list. An ended history was listed with bytes that it could never read.
The same followed if one overflow file was deleted, or if the spool was deleted after the list and its process then died.

**Fix.** A shipment notes that a read or a seal found its file missing. Once the run has finished or the host is to retire, and the process is gone, the shipper reports the history as lost.
All that could be read is stored first. Other failures, such as a lack of file handles, are still tried again.

**Cost.** None known. The cause in the gap now reads "its spool was deleted before the history was stored in full".

**After a restart.** If the spool was deleted after the list and the shipper then restarted, the history still stayed late. Keeping its mark until all is confirmed was not enough, since a process that ran before any shipper leaves none.
The list now says which histories are not delivered, and the view names their hosts. The next shipper looks at that run, finds the deletion, and the ledger makes losses of those histories.

**Test.** `DeletedBacklogTest`, and `HandoverRulesTest` for the ledger's part.
