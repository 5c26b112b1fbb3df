package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.StringJoiner;

/** Makes keys with parts, which a watch takes apart as in {@code writing[$account,$token]}. */
public final class Key {
  private Key() {}

  /**
   * Joins the parts' texts with commas. A comma within a part becomes {@code %2C}. So that
   * different parts stay different, the {@code %} of a {@code %2C} or {@code %25} becomes {@code
   * %25}. A {@code byte[]}, or what remains of a {@code ByteBuffer}, stands for its content.
   */
  public static String of(Object... parts) {
    StringJoiner key = new StringJoiner(",");
    for (Object part : parts) {
      key.add(textOf(part).replace("%25", "%2525").replace("%2C", "%252C").replace(",", "%2C"));
    }
    return key.toString();
  }

  private static String textOf(Object part) {
    if (part instanceof byte[] bytes) {
      return decode(ByteBuffer.wrap(bytes));
    }
    return part instanceof ByteBuffer bytes ? decode(bytes.duplicate()) : String.valueOf(part);
  }

  /** A byte that is not UTF-8 becomes a lone surrogate, as in the other languages' probes. */
  private static String decode(ByteBuffer bytes) {
    CharsetDecoder decoder = UTF_8.newDecoder();
    CharBuffer text = CharBuffer.allocate(bytes.remaining());
    while (decoder.decode(bytes, text, true).isError()) {
      text.put((char) (Character.MIN_LOW_SURROGATE + Byte.toUnsignedInt(bytes.get())));
    }
    return text.flip().toString();
  }
}
