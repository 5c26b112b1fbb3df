package io.cutwatch.api;

import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Insight;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What happened around a detection, or why a watch has not held. It has one of the first two
 * fields. {@link Insight} describes the last two.
 *
 * @param detection with the ends that have become known since it was reported
 */
public record Explanation(
    @Nullable Reported detection,
    @Nullable WatchReport watch,
    List<Insight.PartCount> parts,
    @Nullable Excerpt excerpt) {}
