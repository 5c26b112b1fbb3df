package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;

/** The question whether a time of {@code from} follows at least this time of the target. */
public record Handoff(Timeline from, long time, Timeline target, long least) {}
