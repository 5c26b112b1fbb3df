package io.cutwatch.grpc;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a client with this adapter introduces a call.
 *
 * <pre>
 * version (1 byte) | id (8) | hash of the method's name (4) | opensEnvelopes (1) | streams (1)
 * </pre>
 *
 * @param opensEnvelopes the server may put its messages in envelopes
 * @param streams the request's header stamp does not cover its messages or its half-close
 */
record CallTag(long id, boolean opensEnvelopes, boolean streams) {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-call");
  private static final byte VERSION = 1;
  private static final int BYTES = 15;

  static CallTag forNewCall(MethodDescriptor.MethodType type) {
    return new CallTag(
        ThreadLocalRandom.current().nextLong(),
        type != MethodDescriptor.MethodType.UNARY,
        !type.clientSendsOneMessage());
  }

  CallTag coveredByHeaders() {
    return new CallTag(id, opensEnvelopes, false);
  }

  void putIn(Metadata headers, MethodDescriptor<?, ?> method) {
    headers.discardAll(KEY);
    headers.put(
        KEY,
        ByteBuffer.allocate(BYTES)
            .put(VERSION)
            .putLong(id)
            .putInt(method.getFullMethodName().hashCode())
            .put((byte) (opensEnvelopes ? 1 : 0))
            .put((byte) (streams ? 1 : 0))
            .array());
  }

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
    return new CallTag(id, fields.get() != 0, fields.get() != 0);
  }
}
