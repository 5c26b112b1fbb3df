# What a death began before a re-arming belonged to neither arming

The gauge's half was a lead from the fix of [dying gauges](gauge-keeps-value-after-exit.md). A model found the outage's half by reading.

**How it showed.** A primary died at 10 s, the watch was re-armed at 30 s, and the primary restarted at 40 s. `NOT primary@db AND testing@driver FOR 5s` ended `never-held` if the checker learnt of the death and the restart together, and `testing` had fallen at 20 s. So did `NOT lease@db > 0 AND testing@driver`.

**Cause.** The restart's interval stands for the death before it, and the arming went by the time of the restart. An arming that had gone dormant did not wake for a death that came with its restart.

**Fix.** For an arming, an outage that a restart carries on starts at the death. A gauge's death keeps an interval of its own if the restart may follow the arming's end, as it does under `WITHIN`.

**A regression,** found by a tester of this fix, a model: a gauge's death counted from when its process was last seen. With the shipper away, a death after the re-arming was a detection of the earlier arming. If the arming ended between the last sighting and the finding of the death, that is now a gap. `anUnseenDeathThatMayHaveFollowedTheArmingIsAGap` shows it.

**Cost.** An outage that lasts across both a re-arming and a restart can now be reported for each arming, as other overlaps are.

**Tests.** `RearmedDeathsTest`. `CrossingsTest` holds each earlier arming to what had matched by its end, but 1,200 of its scenes passed without this fix.
