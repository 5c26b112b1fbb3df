# The upgrade's steps retired a host, which gave wrong verdicts

Found by the tester of the operator's tools, a model.

**How it showed.** The shippers were stopped before the nodes, which the steps allowed. One host had no living process just then. A process
started there during the upgrade. Until its shipper was back, an outage was a false alarm, and a finish gave `never-held`.

**Cause.** SIGTERM retires a host, and no run waits for a retired host.

**Fix, for upgrades.** The steps now stop the nodes first, so that no shipper can retire. It is the earlier release's shipper that is stopped, so
no change to this one could help. The tester's script passes in that order.

**Other restarts** stayed open in 0.5.0, until [a signal no longer retired a host](sigterm-takes-a-host-out-of-its-runs.md).

**Cost.** In an upgrade, each shipper waits for its `--drain` or for the cluster before it stops.
