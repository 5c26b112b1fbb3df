# A history that was deleted before its shipper saw it gave `never-held`

Found by the tester of `twins`, a model.

**How it showed.** A host's shipper was killed or paused. A process led there, and someone deleted the run's directory, or just its `.spool` files. The shipper came back and vouched for the host, and the run ended `never-held`.

**Cause.** The only sign of a deletion was a note that the shipper writes once it has seen the run's directory.

**A second way,** found by the tester of the cluster's new code, a model. A history that was listed as ended was continued by a restart, and its file was deleted, all while the shipper was away.
The stores had a closed history of just the listed length, and the run ended `never-held`.

**Fix.** A probe marks each life outside that directory (`LifeMarks`), and the mark stays until the ledger has listed that life. Before it lists or retires, a shipper looks for a mark with no file, and gives the run a lost gap.
Marks of a run that a majority says does not exist are dropped once its directory is gone, and so are shipped ones when a namesake is first shipped. So a later run of that name is clean.

| an earlier form | what was wrong |
| --- | --- |
| A restart's mark lasted as long as the spool, since removing it would race with the next restart | The tester of the newest fixes, a model, got a needless gap in a namesake on a new cluster. It also took three paths to clean up. A mark is now named by the length at which its life begins, so there is no race |
| A first life's mark went once a byte was confirmed | The stores then know the history, but the ledger does not. By reading, a checker that is behind can conclude without it. One that has read it had a gap that never became final |

**Cost.** An empty file for each history until it is listed. Unshipped spools that are deleted while the shipper is away are a gap of a run of that name that starts before it returns.
A restart on a disk that refuses new files records without a mark.

**A limit, with no fix: probes of 0.3.0.** They write nothing outside the run's directory. Take two executions, in which the run starts while the shipper is away. In one, such a probe leads, and the directory is deleted.
In the other nothing happens. Then the same processes open in both. The shipper returns to the same files and the same ledger, and the second must end `never-held`.
The root's time of change does not tell them apart, since creating the directory sets it too. Upgrading the probe ends this.

**Tests.** `DeletedUnseenTest`, where `aDirectoryThatAShipperHadSeenIsAGapThoughItsProbesLeaveNoMark` has what still holds for those probes, and for Python `test_it_marks_a_new_history_where_a_shipper_has_asked` and `test_the_mark_of_a_restart_replaces_that_of_the_life_before`.
