# SIGTERM took a host out of its runs

Found by a tester, a model. It widens [an earlier finding](upgrade-retires-idle-host.md).

**How it showed.** A shipper was restarted with SIGTERM, as `systemctl restart` and a DaemonSet's rollout do. A process of a live run started on
that host before the shipper was back. The run ended `never-held` over a real overlap, or reported an outage that never happened. The host did not
even have to be idle: a shipper whose drain failed still left each run that had no living process there, while it said that runs would wait.

**Cause.** The shipper guessed from a signal that its host was going for good. A restart and a farewell send the same signal.

**Fix.** A signal only drains: the shipper stores what there is, notes that on disk, and gives its lists for runs that have finished. It tells a
live run nothing that SIGKILL would not, so a run with a retention also goes on expecting the host's processes back. Only `cutwatch retire` takes
a host out. Leaving some runs and staying in others is gone.

`retire` is a shipper of its own, which needs the spool's lock. We also weighed these:

| design | why not |
| --- | --- |
| `retire` asks the running shipper, through a file in the spool | systemd and the kubelet would start that shipper again, and it would register again. So it must be stopped first anyway |
| `ship --retire-on-exit`, for machines that live for one job | It brings the guess back, and someone would put it in a unit |
| `retire HOST` from anywhere, through the API | Only a look at the spool can vouch that it holds no more. `forget` and `abandon` are for hosts that cannot be asked |

**Cost.** One more command when a machine goes. If it is left out, verdicts wait and name the host. In Kubernetes the documented label still does
it, through a second DaemonSet. `soak` and `demo` retire their own hosts from a cluster that outlasts them.

**Tests.** `OperationsIT.sigtermLeavesAHostInItsRunsUntilItIsRetired`, and
`HostIdentityTest.aProcessThatStartsWhileItsShipperIsBeingRestartedPreventsNeverHeld`, which was expected to fail before. The simulation
stops shippers by a drain as well as by a kill.
