package io.cutwatch.wire;

/**
 * Bounds on how far a host's clock is from the furthest of those of a run's other hosts.
 *
 * @param otherHost the one that shows the least difference to be so large. Empty if that is 0
 */
public record ClockDifference(String run, String otherHost, long leastMicros, long mostMicros) {}
