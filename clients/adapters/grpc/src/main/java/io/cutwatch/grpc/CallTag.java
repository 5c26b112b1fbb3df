package io.cutwatch.grpc;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a client says that it opens envelopes.
 *
 * <pre>
 * version (1 byte) | hash of the method's name (4) | id (8) | streams (1) | always (1)
 * </pre>
 *
 * @param id random, and the origin of the call's ids on the board
 * @param streams the stamp in the headers does not cover the requests or the half-close
 * @param always the client has chosen {@link Envelopes#ALWAYS}
 */
record CallTag(long id, boolean streams, boolean always) {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-call");
  private static final byte VERSION = 2;
  private static final int BYTES = 15;

  /** The steps are the requests, and then the half-close. */
  long idOfStep(long step) {
    return id + step;
  }

  long idOfCancellation() {
    return id - 1;
  }

  /** For an exception from the handler, which gRPC answers beneath the adapter. */
  long idOfFailure(int attempt) {
    return id - 2 - attempt;
  }

  void putIn(Metadata headers, MethodDescriptor<?, ?> method) {
    Headers.replace(
        headers,
        KEY,
        ByteBuffer.allocate(BYTES)
            .put(VERSION)
            .putInt(method.getFullMethodName().hashCode())
            .putLong(id)
            .put((byte) (streams ? 1 : 0))
            .put((byte) (always ? 1 : 0))
            .array());
  }

  static @Nullable CallTag takeFrom(Metadata headers, MethodDescriptor<?, ?> method) {
    byte[] bytes = Headers.take(headers, KEY);
    if (bytes == null || bytes.length != BYTES || bytes[0] != VERSION) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(bytes, 1, BYTES - 1);
    // A service without the adapter may have copied its caller's headers onto a call of its own.
    return fields.getInt() == method.getFullMethodName().hashCode()
        ? new CallTag(fields.getLong(), fields.get() != 0, fields.get() != 0)
        : null;
  }
}
