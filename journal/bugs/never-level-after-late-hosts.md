# Checkers were never level again after late hosts

**How it showed.** After 75 of the fleet's hosts had been cut off for 30 s, detections stayed late for as long as the load lasted. One run was split meanwhile, which made it worse.

**Cause.** While the watches went through the outage, new history was encoded and matched twice, and the racers had less than twice the room.

**Fix.** [A checker with too little room gives that up](../following-a-rereading.md), and a late host's backlog splits no run. `ReturningHostsTest` and `WhenToSplitTest` have the cases.
