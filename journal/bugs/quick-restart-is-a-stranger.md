# A process that was dead for a second was given up, and its match was trimmed

Found by the tester of `core`, a model.

**How it showed.** With a retention of 14 s, a process was killed and restarted, and its shipper was then paused. Its match with an old interval became a stranger's gap.
The same happened with no fault on a host whose clock was 30 s slow.

**Cause.** A process was given up once the time of its death, by its host's clock, was a retention before the node's clock. That compared two machines' clocks, and took a host's silence for a sign that the process was still dead.

**Fix.** The checker measures for itself how long it has known of the death, and keeps that in its snapshots. No process is newly given up while a host of the run is away, or was at the last try at a base.

**Cost.** A host that is away, and not abandoned, holds back what is kept for the dead processes of all hosts. A checker that starts from a base, with no snapshot, counts the retention again for those not yet given up.

**Test.** `NeedsTest.aDeadProcessIsGivenUpByTheCheckersOwnClock` and `TrimmingTest.noDeadProcessIsGivenUpWhileAHostIsAway`.
