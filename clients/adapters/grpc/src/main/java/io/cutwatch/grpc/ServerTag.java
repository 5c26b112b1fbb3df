package io.cutwatch.grpc;

import io.grpc.Metadata;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a server answers a {@link CallTag}, and says that it opens envelopes too.
 *
 * <pre>
 * at close (1 byte) | id (8) | connection (8)
 * </pre>
 *
 * @param atClose the method's one response leaves only with the trailers, whose stamp covers it
 * @param id random, since each attempt at a call has responses of its own
 * @param connection the server's view of it, by {@link Connections#idAtServer}
 */
record ServerTag(boolean atClose, long id, long connection) {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-server");
  private static final int BYTES = 1 + 2 * Long.BYTES;

  long idOfResponse(long response) {
    return id + response;
  }

  void putIn(Metadata headers) {
    byte[] tag =
        ByteBuffer.allocate(BYTES)
            .put((byte) (atClose ? 1 : 0))
            .putLong(id)
            .putLong(connection)
            .array();
    Headers.replace(headers, KEY, tag);
  }

  static @Nullable ServerTag takeFrom(Metadata headers) {
    byte[] bytes = Headers.take(headers, KEY);
    if (bytes == null || bytes.length != BYTES) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    return new ServerTag(fields.get() != 0, fields.getLong(), fields.getLong());
  }
}
