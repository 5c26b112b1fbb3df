# Spools that had filled an XFS disk were never shipped

Found by the tester of `operator`, a model.

**How it showed.** A run's spools filled their disk while the shipper was away. It came back, and shipped nothing for as long as the disk stayed full, which only shipping could mend.

**Cause.** A shipper created its claim, an empty file, before it took up a run. A full XFS refuses even that.

**Fix.** It ships first, and tries the claim again until it succeeds. It does not vouch for the directory before that.

**Cost.** If the shipper dies before it has room, the directory is not yet tied to its run, and a later run of that name on another cluster would take it for its own.

**Test.** `NoNewFilesTest`.
