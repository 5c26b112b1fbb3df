package io.cutwatch.api;

/**
 * What stands for the trimmed start of a history: a few records in the history's own format, after
 * which a reader can go on with the bytes that are kept.
 *
 * @param trimmedBytes the offset of the first byte that is kept
 * @param trimmedEvents the position of the last event that is not
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Prelude(String history, long trimmedBytes, long trimmedEvents, byte[] bytes) {}
