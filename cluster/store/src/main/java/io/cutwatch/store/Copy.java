package io.cutwatch.store;

/**
 * What one store keeps of a history.
 *
 * @param length up to its first hole
 * @param end of its last byte, which may lie behind a hole
 */
public record Copy(long history, long length, long end) {}
