package io.cutwatch.load.soak;

import io.cutwatch.probe.StampKind;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a workload is deployed and checked.
 *
 * @param perJvm how many processes share an OS process
 * @param runs how many copies of the service play at once, each a run with a seed of its own
 */
public record Setup(
    StampKind stamps,
    int perJvm,
    int spread,
    @Nullable Duration retention,
    @Nullable Duration clockTolerance,
    @Nullable Duration delayBudget,
    int runs) {}
