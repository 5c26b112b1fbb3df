package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * How often a term of a watch came to hold, over all of its processes and keys.
 *
 * @param suggestion for a term that never held, the nearest flag that the run has, spelled as in a
 *     watch
 */
public record TermCount(String term, long held, @Nullable String suggestion) {}
