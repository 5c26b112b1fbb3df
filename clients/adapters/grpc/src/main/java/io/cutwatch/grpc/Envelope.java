package io.cutwatch.grpc;

import io.grpc.KnownLength;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A stamp, and the bytes of the message that it travels with.
 *
 * <pre>
 * magic (7 bytes) | kind (1) | length of the stamp (4) | stamp | and then, by kind:
 *   PLAIN   the message
 *   ALONE   nothing
 *   PACKED  n (2) | the message's first n bytes, deflated | padding, up to byte n | the rest of it
 * </pre>
 *
 * <p>A server's marshaller serves all calls, so an envelope has to identify itself. The magic
 * starts with a zero, as no protocol buffer or JSON text does.
 *
 * @param message null if the stamp travels alone
 */
record Envelope(byte[] stamp, @Nullable InputStream message) {
  private static final byte[] MAGIC = HexFormat.of().parseHex("00c7a7c4e19b5d");
  private static final byte PLAIN = 1;
  private static final byte ALONE = 2;
  private static final byte PACKED = 3;
  private static final int HEAD_BYTES = MAGIC.length + 1 + Integer.BYTES;

  /** gRPC shows an interceptor no limit on size. None is taken to be lower than this. */
  private static final int LOWEST_LIMIT = 1000;

  static InputStream alone(byte[] stamp) {
    return new SizedStream(head(ALONE, stamp, 0).array());
  }

  static InputStream around(byte[] stamp, byte[] message) {
    return new SizedStream(head(PLAIN, stamp, message.length).put(message).array());
  }

  /**
   * Keeps a message that might be at a limit exactly as long as it is, by overwriting its start.
   * Returns null, and changes nothing, if deflating makes no room for the stamp.
   */
  static @Nullable InputStream withinAnyLimit(byte[] stamp, byte[] message) {
    if (message.length <= LOWEST_LIMIT - HEAD_BYTES - stamp.length) {
      return around(stamp, message);
    }
    int packed = Math.min(message.length, Math.min(LOWEST_LIMIT + 4 * stamp.length, 0xffff));
    int room = packed - HEAD_BYTES - stamp.length;
    if (room <= Short.BYTES) {
      return null;
    }
    ByteBuffer start = head(PACKED, stamp, room).putShort((short) packed);
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    deflater.setInput(message, 0, packed);
    deflater.finish();
    deflater.deflate(start);
    boolean fits = deflater.finished();
    deflater.end();
    if (!fits) {
      return null;
    }
    start.get(0, message, 0, packed);
    return new SizedStream(message);
  }

  private static ByteBuffer head(byte kind, byte[] stamp, int moreBytes) {
    return ByteBuffer.allocate(HEAD_BYTES + stamp.length + moreBytes)
        .put(MAGIC)
        .put(kind)
        .putInt(stamp.length)
        .put(stamp);
  }

  /** Returns null for a bare message, and leaves it unread. The stream must support marks. */
  static @Nullable Envelope open(InputStream stream) throws IOException {
    stream.mark(MAGIC.length + 1);
    int kind = Arrays.equals(stream.readNBytes(MAGIC.length), MAGIC) ? stream.read() : -1;
    if (kind != PLAIN && kind != ALONE && kind != PACKED) {
      stream.reset();
      return null;
    }
    DataInputStream fields = new DataInputStream(stream);
    byte[] stamp = read(stream, fields.readInt());
    if (kind != PACKED) {
      return new Envelope(stamp, kind == PLAIN ? stream : null);
    }
    int packed = fields.readUnsignedShort();
    byte[] deflated = read(stream, packed - HEAD_BYTES - stamp.length - Short.BYTES);
    try (InputStream inflated = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
      InputStream start = new ByteArrayInputStream(read(inflated, packed));
      // A marshaller may count on one stream that knows its length, as gRPC's does.
      byte[] whole = new SequenceInputStream(start, stream).readAllBytes();
      return new Envelope(stamp, new SizedStream(whole));
    }
  }

  private static byte[] read(InputStream stream, int length) throws IOException {
    byte[] bytes = stream.readNBytes(Math.max(length, 0));
    if (bytes.length != length) {
      throw new EOFException("the envelope has no field of " + length + " bytes");
    }
    return bytes;
  }

  static final class SizedStream extends ByteArrayInputStream implements KnownLength {
    SizedStream(byte[] bytes) {
      super(bytes);
    }
  }
}
