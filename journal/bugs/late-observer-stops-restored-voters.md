# An observer that came late to a restore stops the voters at their next restart

Found by the tester of `observers`, a model.

**How it shows.** The voters are restored and serve. All nodes then start together, the observer for the first time since its backup. None serves until `is-current` is created again.

**Cause.** The observer still has its sightings of the voters from before the restore, by which their disks count as old. A sighting was a bare index, and only a barrier, which needs a leader, could void it.

**Fix.** Voters that may have been restored go on in a new era of terms (`Eras`), and a `Sighting` names the era of its entry. A disk with an entry of a later era is beyond it.
That replaces `VoidEvidence`. Any disk without proof of its age begins an era when it votes with no leader there, since a snapshot of a device needs no word.
The era comes from the clock, or two restores of one backup would choose the same.

**Cost.** After a reboot of most voters, the first election may take one more round. `ledger/peers` gains the era; a released one counts as of the first.

**Tests.** `RestoreWithObserverTest.anObserverThatFirstStartsWhileTheRestoredVotersRestartHoldsUpNobody`, `ErasTest`.
