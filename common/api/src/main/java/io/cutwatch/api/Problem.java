package io.cutwatch.api;

/** The body of an HTTP answer that is not a success. */
public record Problem(String error) {}
