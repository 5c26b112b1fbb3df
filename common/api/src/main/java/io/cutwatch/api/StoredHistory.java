package io.cutwatch.api;

/**
 * A history in the store.
 *
 * @param history its id, as in a detection; {@link io.cutwatch.model.HistoryIds} parses it
 * @param length how many bytes are confirmed
 */
public record StoredHistory(String history, String process, long length) {}
