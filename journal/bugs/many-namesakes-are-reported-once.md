# Past 64 combinations of namesakes, a binding is reported once

A documented limit. **Mended in part.**

**How it shows.** Eight processes named `a` and eight named `b` all hold `up`, and `up@a AND up@b` has 64 detections. With nine of each it has one. The verdict is right either way.

**Why it stays.** A detection for each combination cannot be had in general. After one rolling restart of 600 processes on empty spools, `ALL NOT busy@*` can match in 2^600 of them.
A higher limit would only move the step, and each combination costs a search of its own.

**What was mended.** The report did not say that combinations were left out. Once a binding has its detection, the watch now has a gap for the others, which snapshots and bases keep.
It has none while no combination has matched, so `never-held` is as before. Which of the others match is not worked out, so the gap also stands where only one does.

**Tests.** `OpenLimitsTest.theCombinationsThatAreNotReportedAreAGap`, and `ManyNamesakesTest` against the oracle. What is open: `OpenLimitsTest.eachFurtherCombinationOfNamesakesIsReportedToo`, expected to fail.
