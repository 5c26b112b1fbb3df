package io.cutwatch.model;

/** How far a host's wall clock is ahead of a node's, give or take the error. */
public record ClockOffset(String node, long micros, long errorMicros) {}
