package io.cutwatch.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutwatch.probe.Probe;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;

/** The adapter's fields in headers and trailers. */
final class Headers {
  static final Metadata.Key<byte[]> STAMP = binaryKey(Probe.STAMP_HEADER);

  /** What a server takes by default. */
  private static final int LIMIT_BYTES = 8192;

  /** For what the transport and proxies add later, such as the path and the user agent. */
  private static final int RESERVED_BYTES = 1024;

  /** HTTP/2 counts 32 bytes for each pair of a name and a value. */
  private static final int OVERHEAD_BYTES = 32;

  private Headers() {}

  /** How long a binary value may be, if it is not to take these headers past the limit. */
  static int roomFor(Metadata.Key<byte[]> key, Metadata headers) {
    int room = LIMIT_BYTES - RESERVED_BYTES - OVERHEAD_BYTES - key.name().length();
    byte[][] fields = InternalMetadata.serialize(headers);
    for (int at = 0; at < fields.length; at += 2) {
      boolean isBinary = new String(fields[at], US_ASCII).endsWith(Metadata.BINARY_HEADER_SUFFIX);
      int value = fields[at + 1].length;
      room -= OVERHEAD_BYTES + fields[at].length + (isBinary ? (value + 2) / 3 * 4 : value);
    }
    return Math.max(0, room / 4 * 3); // It travels as Base64.
  }

  static Metadata.Key<byte[]> binaryKey(String name) {
    return Metadata.Key.of(name + Metadata.BINARY_HEADER_SUFFIX, Metadata.BINARY_BYTE_MARSHALLER);
  }

  /** Returns a copy, because an application may share the metadata of its errors between calls. */
  static Metadata stamped(Metadata metadata, byte[] stamp) {
    Metadata copy = new Metadata();
    copy.merge(metadata);
    replace(copy, STAMP, stamp);
    return copy;
  }

  static void replace(Metadata metadata, Metadata.Key<byte[]> key, byte[] value) {
    metadata.discardAll(key);
    metadata.put(key, value);
  }

  /** Removes the field, so that an application that forwards metadata does not pass it on. */
  static byte @Nullable [] take(Metadata metadata, Metadata.Key<byte[]> key) {
    byte[] value = metadata.get(key);
    metadata.discardAll(key);
    return value;
  }
}
