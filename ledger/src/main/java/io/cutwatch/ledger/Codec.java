package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The form of all that the ledger stores and sends: a version byte, then Smile (binary JSON). */
public final class Codec {
  private static final byte VERSION = 1;
  private static final ObjectMapper MAPPER =
      SmileMapper.builder().visibility(PropertyAccessor.FIELD, Visibility.ANY).build();

  private Codec() {}

  public static byte[] encode(Object value) {
    var out = new ByteArrayOutputStream(512);
    out.write(VERSION);
    try {
      MAPPER.writeValue(out, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  static <T> T decode(byte[] bytes, int offset, Class<T> type) {
    try {
      if (bytes.length <= offset || bytes[offset] != VERSION) {
        throw new IOException("not version " + VERSION + " of the ledger's format");
      }
      return MAPPER.readValue(bytes, offset + 1, bytes.length - offset - 1, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
