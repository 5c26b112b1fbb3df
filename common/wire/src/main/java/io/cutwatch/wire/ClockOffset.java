package io.cutwatch.wire;

/**
 * How far a host's wall clock is ahead of a node's, give or take the error. It changes no answer.
 */
public record ClockOffset(String node, long micros, long errorMicros) {}
