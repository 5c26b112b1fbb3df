# A wrong clock that no comparison notices

**How it shows.** A watch with `WITHIN` or `FOR` is wrong either way, with no gap, in the cases that [the manual](../../docs/clocks.md#limits) lists.

**This is a limit.** Each case has a twin with right clocks, in which the cluster sees the same times:

| the wrong clock | its twin |
| --- | --- |
| is 15 ms off, behind a route that takes 20 ms each way | is right, behind a route that takes 5 ms one way and 35 ms back |
| is set or slewed away and back while its shipper is down | never moved, and its processes recorded at those very times |
| has been slewed since the last comparison, up to 4 s ago | was not, and will agree at the next |
| is shown by libfaketime, within 50 ms of the host's | is the host's, and the process was held up for that long |

**Why a gap will not do.** The twins are the ordinary runs. The first is every run, the second every restart of a shipper, and the third every live detection. A gap there would leave no timed watch a verdict.

The third could wait for the next comparison instead, which is up to a second against a budget of 0.1 s. [A host's own facts](../host-facts.md) weighs that.
