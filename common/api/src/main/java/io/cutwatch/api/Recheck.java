package io.cutwatch.api;

/**
 * What a node found when it verified a detection, just before it trimmed that history.
 *
 * @param outcome {@code verified}, {@code refuted} or {@code unproven}
 */
public record Recheck(long sequence, long micros, String outcome, String reason) {}
