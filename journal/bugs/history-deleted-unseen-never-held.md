# A history that was deleted before its shipper saw it gave `never-held`

Found by the tester of `twins`, a model.

**How it showed.** A host's shipper was killed or paused. A process led there, and someone deleted the run's directory, or just its `.spool` files. The shipper came back and vouched for the host, and the run ended `never-held`.

**Cause.** The only sign of a deletion was a note that the shipper writes once it has seen the run's directory.

**Fix.** A probe marks each new history outside that directory (`UnshippedMarks`), and the shipper removes the mark once a byte is confirmed. From then on the stores know the history.
Before it lists or retires, a shipper looks for a mark with no file, and gives the run a lost gap. Marks of a run that a majority says does not exist are dropped once its directory is gone, so a later run of that name is clean.

**Cost.** An empty file for each history until it is first confirmed. Unshipped spools that are deleted while the shipper is away are a gap of a run of that name that starts before it returns.

**Not covered.** Probes of 0.3.0 leave no mark.

**A second way,** found by the tester of the cluster's new code, a model. A history that was listed as ended was continued by a restart, and its file was deleted, all while the shipper was away.
The stores had a closed history of just the listed length, and the run ended `never-held`. Now a restart leaves a mark too, in Java and Python. It stays until the shipper deletes the spool,
since removing it sooner would race with the next restart. So deleting by hand the spool of a process that has restarted is a gap of a running run, even if all of it was shipped.
A restart on a disk that refuses new files records without a mark.

**Tests.** `DeletedUnseenTest`, and `test_it_marks_a_new_history_where_a_shipper_has_asked` and `test_it_marks_a_restart_too` for Python.

**A cost of marking restarts,** found by the tester of the newest fixes, a model: the mark outlives its shipping and knows only the run's name. If an unfinished run's directory is deleted, a namesake on a new cluster gets a needless gap
(`aShippedRestartOfAnEarlierClustersRunLeavesNoGap`, expected to fail). The marks stay, since a false `never-held` is worse.
