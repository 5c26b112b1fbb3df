# Unread text made `check` refuse a log

A lead from a tester, a model, which another model confirmed.

**How it showed.** An echo that might lower `x` followed an event that raised `y`. With the watches `x@a AND y@a` and
`NOT x@a AND NOT y@a`, `check` exited with 2, since no order of the two changes was safe. It also refused a log whose last
line had no clock and a key that was too long.

**Cause.** Making a flag unknown counted as one of the event's changes, and those were ordered even inside a gap. The last
line was tried as if it were an event.

**Fix.** Changes inside a gap are not ordered, since no term holds there. A last line that cannot be tried is a gap.

**Cost.** None.

**Tests.** `CheckLogTest.unreadTextIsNoReasonToRefuseAnEvent` and `norIsALastLineThatCannotBeTried`.
