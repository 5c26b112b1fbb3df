package io.cutwatch.api;

/** The body of the HTTP answer to a wait for verdicts. */
public record Settled(boolean settled) {}
