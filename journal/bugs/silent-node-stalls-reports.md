# One silent node made a report take minutes

Found by the tester of `core`, a model.

**How it showed.** With one of five nodes paused, the report of a settled run of 150 processes took 50 s, and `/api/report` timed out on every node.

**Cause.** A node that lacked a history asked the others in a fixed order, and waited 2 s for the silent one at each read. `verify`, `clock`, `abandon` and trimming read in the same way.

**Fix.** A node whose read failed is asked last, until it answers something again.

**Cost.** None. The first read after the fault still waits.

**Test.** `PeersTest`.
