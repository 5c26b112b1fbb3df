# A primary's forked child was an outage

Found by the tester of users' first attempts, a model.

**How it showed.** The recipe for outages gave a detection while db-1 was the primary throughout, since a child or standby of that name lived for 7 s.

**Cause.** Either of two namesakes could meet a `NOT` term, so an idle one stood for the name.

**Fix.** For an outage, a name has a flag while any living process of that name has it. `Namesakes` lets one interval stand for each stretch with no flag: that of the process which had it last, or opened first. Any namesake's raise ends it. A count takes each name once. The oracle and `verify` follow the same rule.

**Not taken.** `NamesakeOutagesTest`, and the property `NameOutagesTest`, which reads the right verdict off the clock with no intervals.

**Cost.** Going back from the newest process's interval, as before, and checking the namesakes for each cut. An interval's start then depends on the rest of the cut, and every forked child reports the same outage again.

**Test.** Every `NOT` part under `FOR` now waits for the roll call, even while its process lives, since a namesake could have started on any host. That takes about a second, and lasts for as long as any shipper is away. After a move, the detection names the old process and not the new one. A process whose history ends in a loss may have the flag for ever after, so later outages of its name are gaps. After a reboot that is needless, but a loss carries no time: `aProcessThatARebootKilledHidesNoLaterOutage` is expected to fail.
