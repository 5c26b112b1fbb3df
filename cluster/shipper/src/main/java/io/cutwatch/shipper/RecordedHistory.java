package io.cutwatch.shipper;

/** A history that is already written in full, such as that of a trace's process. */
@SuppressWarnings("ArrayRecordComponent") // The bytes are handed on, never compared.
public record RecordedHistory(long id, String process, byte[] bytes) {}
