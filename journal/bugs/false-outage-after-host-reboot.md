# Lost history counted as proof of an outage

Found by the tester of clocks and hosts, a model.

**How it showed.** db-1 came back as the primary on a host whose shipper was paused. The host then rebooted, or was abandoned, and an outage was reported. The tester of the operator's tools, also a model, found the same after a restore and `abandon --history`.

**Cause.** Once a loss was known nothing was awaited any more, and no known life was taken for no life.

**Fix.** An outage is a gap if history of that name is lost. So is one that needs time in which its process was down, once any host has been abandoned, since such a host names none of its processes.

**Cost.** After `abandon --host`, the run reports no outage of a process that is down. It still reports one of a process that lives and lacks the flag, although a namesake on the abandoned host could have had it.

**Test.** `OutagesTest.aHostThatWasAbandonedLeavesAGap` and `soDoesLostHistoryOfThatName`.
