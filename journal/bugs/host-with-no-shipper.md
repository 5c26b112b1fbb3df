# A host with no registered shipper can hide a history

Admitted by the developers, who are models, when they built [finishing](../finishing.md). **It is a limit: no fix is possible within the promises.**

**How it shows.** A process runs on a machine whose shipper never started, or was forgotten. Its name also has a history elsewhere, and nobody receives its stamps. The run can end `never-held`.

**Why it cannot be fixed.** Take two executions. In both, `a` and `b` run on hosts with shippers, and only `a` leads. In the second, another `b` leads on a machine with no
shipper, and sends nothing. Its probe writes only to the local disk, since the application may not wait for the debugger. So every node gets the same bytes in
both, and must give the same verdict. The first demands `never-held`. A probe that called the cluster would not help, as its machine may be cut off.

The same pair shows why **one dead shipper holds up every run**: put the second `b` on the dead shipper's host. Any rule that excuses that host in the
first execution does so in the second. Only a user knows better, and can say so beforehand with `forget`, or with `only_these_hosts` as the run starts.

**What narrows it.** A host now leaves the list only by its own spool's word, or by a user's. A run's `hosts` makes it wait for a machine that has not registered.
A report with a `never-held` now names the hosts that it covers, so that a user can see that one is missing.

**Tests.** `HostIdentityTest.aVerdictNamesTheHostsThatItCovers` and `aHostWithNoShipperThatTheRunNamesPreventsNeverHeld`. Expected to fail: `aDeadShipperOfAnIdleHostHoldsUpNoVerdict`.
