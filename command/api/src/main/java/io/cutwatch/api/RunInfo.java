package io.cutwatch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run, in a list of runs.
 *
 * @param roster null until it is given
 */
public record RunInfo(
    String name, boolean finished, @Nullable List<String> roster, int watches, long detections) {}
