# A deleted run was logged as damage

Found by the tester of the leads, a model, on one real node.

**How it showed.** A run was deleted during the reading of all segments after a start. Each of its remaining segments was logged as damaged.

**Cause.** The scrubber's queue kept the segments of deleted runs. By reading, after a restore such a turn could have set aside a namesake's file.

**Fix.** The scrubber skips them. It costs nothing.

**Test.** `ReadErrorTest.theSegmentsOfADeletedRunAreNotScrubbed`.
