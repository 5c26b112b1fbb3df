package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The form of all that the ledger stores and sends: a byte that gives the version, then Smile
 * (binary JSON), either plain or deflated.
 */
public final class Codec {
  private static final byte PLAIN = 1;
  private static final byte DEFLATED = 2;
  private static final int DEFLATE_FROM_BYTES = 4 << 20;
  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    var out = new ByteArrayOutputStream(512);
    out.write(PLAIN);
    try {
      MAPPER.writeValue(out, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Deflates what is huge: a thousand clocks, each of which repeats a thousand names. */
  static byte[] encodeCompactly(Object value) {
    byte[] plain = encode(value);
    if (plain.length < DEFLATE_FROM_BYTES) {
      return plain;
    }
    var out = new ByteArrayOutputStream();
    out.write(DEFLATED);
    var deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream deflating = new DeflaterOutputStream(out, deflater, 1 << 16)) {
      deflating.write(plain, 1, plain.length - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
    return out.toByteArray();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  static <T> T decode(byte[] bytes, int offset, Class<T> type) {
    int length = bytes.length - offset - 1;
    try {
      if (length > 0 && bytes[offset] == PLAIN) {
        return MAPPER.readValue(bytes, offset + 1, length, type);
      }
      if (length > 0 && bytes[offset] == DEFLATED) {
        try (InputStream in =
            new InflaterInputStream(new ByteArrayInputStream(bytes, offset + 1, length))) {
          return MAPPER.readValue(in, type);
        }
      }
      throw new IOException("not a version of the ledger's format that this program knows");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
