package io.cutwatch.grpc;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a client with this adapter introduces an attempt at a call.
 *
 * <pre>
 * version (1 byte) | id (8) | hash of the method's name (4) | opens (1) | streams (1)
 * </pre>
 *
 * @param opens what the server may send beside plain messages
 * @param streams the request's header stamp does not cover its messages or its half-close
 */
record CallTag(long id, Opens opens, boolean streams) {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-call");
  private static final byte VERSION = 1;
  private static final int BYTES = 15;

  /** The header holds the ordinal. */
  enum Opens {
    NOTHING,
    /** Clients of 0.3.0 and before. */
    ENVELOPES,
    /** Envelopes, and stamps that go ahead of a message. */
    ALL
  }

  boolean opensEnvelopes() {
    return opens != Opens.NOTHING;
  }

  @SuppressWarnings("EnumOrdinal")
  void putIn(Metadata headers, MethodDescriptor<?, ?> method) {
    headers.discardAll(KEY);
    headers.put(
        KEY,
        ByteBuffer.allocate(BYTES)
            .put(VERSION)
            .putLong(id)
            .putInt(method.getFullMethodName().hashCode())
            .put((byte) opens.ordinal())
            .put((byte) (streams ? 1 : 0))
            .array());
  }

  @SuppressWarnings("EnumOrdinal")
  static @Nullable CallTag takeFrom(Metadata headers, MethodDescriptor<?, ?> method) {
    byte[] bytes = headers.get(KEY);
    headers.discardAll(KEY);
    if (bytes == null || bytes.length != BYTES || bytes[0] != VERSION) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(bytes, 1, BYTES - 1);
    long id = fields.getLong();
    // A service without the adapter may have copied its caller's headers onto a call of its own.
    if (fields.getInt() != method.getFullMethodName().hashCode()) {
      return null;
    }
    int opens = Math.min(Byte.toUnsignedInt(fields.get()), Opens.ALL.ordinal());
    return new CallTag(id, Opens.values()[opens], fields.get() != 0);
  }
}
