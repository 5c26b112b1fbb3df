# A damaged snapshot was copied to a new voter

Found by the tester of `storage`, a model.

**How it showed.** One bit flipped in the leader's snapshot, and a follower was replaced. At the next restart two disks of three were damaged.

**Cause.** The new voter had observed, so its replica skipped the snapshot unread. Ratis had by then deleted the old one and purged the log. No running voter checked its own files.

**Fix.** `SnapshotReceiver` holds back the word that a transfer is complete until the files are checked and synced. A refusal, a change of voters and a timer make the sender's
`Scrubber` look, and a new snapshot replaces the damage. A table's file is shared with the live table, so then the new snapshot is damaged too: the voter hands over, and rejoins
once the others are a majority. A damaged segment is passed by a snapshot, and is dropped at a start if one covers it. A stop in the middle of the replacement is undone.

**Tried.** Handing over while still offering the snapshot. Ratis refuses a hand-over while an applicant is being tried, and tries one for as long as it answers.

**Cost.** A snapshot is read every 10 minutes, and twice more when it is received or at a start. Damage to a table's file delays a new voter by 10 s.

**Tests.** `DamagedLedgerTest`, `VoterTest.aDamagedSnapshotIsRefusedAndReplacesNothing`.
