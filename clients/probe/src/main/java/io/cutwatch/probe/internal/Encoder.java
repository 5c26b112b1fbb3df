package io.cutwatch.probe.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable buffer in which a record or a stamp is put together. */
final class Encoder {
  private static final int MAX_VARINT_BYTES = 10;
  private static final long FIRST_19_DIGIT_NUMBER = 1_000_000_000_000_000_000L;

  private byte[] bytes = new byte[64];
  private int length;

  static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  Encoder clear() {
    length = 0;
    return this;
  }

  Encoder head(int type, long argument) {
    return varint(HistoryFormat.head(type, argument));
  }

  Encoder varint(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      bytes[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[length++] = (byte) rest;
    return this;
  }

  Encoder signed(long value) {
    return varint(zigzag(value));
  }

  Encoder littleEndian(long value, int count) {
    reserve(Long.BYTES);
    LittleEndian.putWord(bytes, length, value);
    length += count;
    return this;
  }

  Encoder id(long id) {
    return littleEndian(id, HistoryFormat.ID_BYTES);
  }

  Encoder text(String text) {
    return utf8(text, 1, 0);
  }

  /** Starts an event's record, after its note's. */
  Encoder event(int type, int argument, @Nullable String note, long elapsedMicros) {
    return note(note).head(type, argument).varint(elapsedMicros);
  }

  Encoder note(@Nullable String note) {
    return note == null ? this : head(HistoryFormat.NOTE, 0).text(note);
  }

  Encoder raisedTwice(int flag) {
    varint(HistoryFormat.extendedHead(HistoryFormat.RAISED_TWICE));
    return varint(flag).varint(1);
  }

  Encoder signal(int kind) {
    return varint(HistoryFormat.extendedHead(HistoryFormat.SIGNAL)).varint(kind).varint(0);
  }

  /** The key is the text, or the number if that is null. */
  Encoder key(long number, @Nullable String text) {
    if (text != null) {
      return utf8(text, 2, 1);
    }
    return number >= 0 && number < FIRST_19_DIGIT_NUMBER ? varint(2 * number) : digits(number);
  }

  /** Writes a number that has no short form as a text key, without making a string. */
  private Encoder digits(long number) {
    int count = number < 0 ? 1 : 0;
    for (long rest = number; rest != 0; rest /= 10) {
      count++;
    }
    varint(2L * count + 1);
    reserve(count);
    bytes[length] = '-';
    length += count;
    int at = length;
    for (long rest = number; rest != 0; rest /= 10) {
      bytes[--at] = (byte) ('0' + Math.abs(rest % 10));
    }
    return this;
  }

  private Encoder utf8(String text, long lengthScale, int lengthTag) {
    if (Texts.isAscii(text)) {
      varint(text.length() * lengthScale + lengthTag);
      reserve(text.length());
      for (int i = 0; i < text.length(); i++) {
        bytes[length++] = (byte) text.charAt(i);
      }
    } else {
      byte[] encoded = text.getBytes(UTF_8);
      varint(encoded.length * lengthScale + lengthTag);
      reserve(encoded.length);
      System.arraycopy(encoded, 0, bytes, length, encoded.length);
      length += encoded.length;
    }
    return this;
  }

  private void reserve(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
    }
  }
}
