package io.cutwatch.shipper;

import java.util.function.LongUnaryOperator;

/**
 * A history that is already written in full, such as that of a trace's process.
 *
 * @param lengthAfter how much of it is there, given the microseconds since its replay began
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are handed on, never compared.
public record RecordedHistory(
    long id, String process, byte[] bytes, LongUnaryOperator lengthAfter) {
  /** All of it is there from the start. */
  public RecordedHistory(long id, String process, byte[] bytes) {
    this(id, process, bytes, micros -> bytes.length);
  }
}
