package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * Something that a user did and that cannot be undone.
 *
 * @param who their credential's id and name
 * @param from the address that the request came from
 * @param project that of the run or host; null for none
 */
public record Act(long micros, String who, String from, @Nullable String project, String what) {}
