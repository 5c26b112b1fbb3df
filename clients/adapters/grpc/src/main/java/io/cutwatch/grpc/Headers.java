package io.cutwatch.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutwatch.probe.Probe;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The adapter's fields in headers and trailers. */
final class Headers {
  static final Metadata.Key<byte[]> STAMP = binaryKey(Probe.STAMP_HEADER);

  /** What a server takes by default. */
  private static final int LIMIT_BYTES = 8192;

  /** For what the transport and proxies add later, such as the path and the user agent. */
  private static final int RESERVED_BYTES = 1024;

  /** What any transport adds to a request, beside the authority and the method's name. */
  private static final int LEAST_ADDED_BYTES = 320;

  /** What it may add beyond that, as for a deadline or a longer user agent. */
  private static final int FURTHER_ADDED_BYTES = 128;

  private static final String OWN_PREFIX = "cutwatch-";

  /** HTTP/2 counts 32 bytes for each pair of a name and a value. */
  private static final int OVERHEAD_BYTES = 32;

  private Headers() {}

  /** How long a binary value may be, if it is not to take these headers past the limit. */
  static int roomFor(Metadata.Key<byte[]> key, Metadata headers) {
    int room = LIMIT_BYTES - RESERVED_BYTES - OVERHEAD_BYTES - key.name().length();
    return Math.max(0, (room - bytesOf(headers)) / 4 * 3); // It travels as Base64.
  }

  /**
   * Removes the adapter's fields if they may be what takes a request past the limit, and returns
   * whether it has. A request that is past it anyway must be for a server with a higher one.
   *
   * @param addressLength of the authority and the method's name together
   */
  static boolean removeOwnIfTooLarge(Metadata headers, int addressLength) {
    int room = LIMIT_BYTES - LEAST_ADDED_BYTES - addressLength;
    if (bytesOf(headers) <= room - FURTHER_ADDED_BYTES) {
      return false;
    }
    List<Metadata.Key<byte[]>> own =
        headers.keys().stream()
            .filter(name -> name.startsWith(OWN_PREFIX) && isBinary(name))
            .map(name -> Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER))
            .toList();
    Metadata others = new Metadata();
    others.merge(headers);
    own.forEach(others::discardAll);
    if (bytesOf(others) > room) {
      return false;
    }
    own.forEach(headers::discardAll);
    return true;
  }

  private static int bytesOf(Metadata headers) {
    int bytes = 0;
    byte[][] fields = InternalMetadata.serialize(headers);
    for (int at = 0; at < fields.length; at += 2) {
      int value = fields[at + 1].length;
      bytes += OVERHEAD_BYTES + fields[at].length;
      bytes += isBinary(new String(fields[at], US_ASCII)) ? (4 * value + 2) / 3 : value;
    }
    return bytes;
  }

  private static boolean isBinary(String name) {
    return name.endsWith(Metadata.BINARY_HEADER_SUFFIX);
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
