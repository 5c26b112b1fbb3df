# An interrupted Python call stopped the sightings of its process

Found by the tester of `probes`, a model. It came with the fix of [paused-process-detection-refuted](paused-process-detection-refuted.md), and was in no release.

**Showed as** `FOR` and `AT LEAST` detections that never came while a process idled after a time limit or Ctrl-C.

**Cause.** The call had noted that it was timing a record, and never published one. So the shipper held back every sighting.

**Fix.** A call that ends in an exception takes the note back. That step overtakes all other calls under way, which then note and read the clock again.

**Cost.** None without an exception.

**Test.** `test_a_call_that_is_cut_short_holds_back_no_sighting`.
