package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;

/** The adapter's fields in headers and trailers. */
final class Headers {
  static final Metadata.Key<byte[]> STAMP = binaryKey(Probe.STAMP_HEADER);

  private Headers() {}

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
