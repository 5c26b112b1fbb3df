package io.cutwatch.trace;

/**
 * What the probe recorded for one process of a trace. It is unfinished if the process had no end.
 */
public record PlayedHistory(long id, String process, byte[] bytes) {}
