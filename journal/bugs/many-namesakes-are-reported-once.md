# Past 64 combinations of namesakes, a binding is reported once

A documented limit. **Open.**

**How it shows.** Eight processes named `a` and eight named `b` all hold `up`, and `up@a AND up@b` has 64 detections. With nine of each it has one. The verdict is right either way.

**Why it stays.** A detection for each combination cannot be had in general. After one rolling restart of 600 processes on empty spools, `ALL NOT busy@*` can match in 2^600 of them.
A higher limit would only move the step, and each combination costs a search of its own.

**Test.** `OpenLimitsTest.eachFurtherCombinationOfNamesakesIsReportedToo`, expected to fail.
