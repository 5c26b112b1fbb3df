package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * A watch as the user gave it.
 *
 * @param sinceMicros if given, only intervals that had not ended by this wall time can match
 */
public record WatchSpec(String name, String condition, @Nullable Long sinceMicros) {}
