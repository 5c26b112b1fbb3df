package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;

/** The stamp in headers and trailers. */
final class Headers {
  private static final Metadata.Key<byte[]> STAMP = binaryKey(Probe.STAMP_HEADER);

  private Headers() {}

  static Metadata.Key<byte[]> binaryKey(String name) {
    return Metadata.Key.of(name + Metadata.BINARY_HEADER_SUFFIX, Metadata.BINARY_BYTE_MARSHALLER);
  }

  static Metadata copy(Metadata metadata) {
    Metadata copy = new Metadata();
    copy.merge(metadata);
    return copy;
  }

  /** Returns a copy, because an application may share the metadata of its errors between calls. */
  static Metadata stamped(Metadata metadata, byte[] stamp) {
    Metadata copy = copy(metadata);
    putStamp(copy, stamp);
    return copy;
  }

  static void putStamp(Metadata metadata, byte[] stamp) {
    metadata.discardAll(STAMP);
    metadata.put(STAMP, stamp);
  }

  /** Removes the stamp, so that an application that forwards metadata does not pass it on. */
  static byte @Nullable [] takeStamp(Metadata metadata) {
    byte[] stamp = metadata.get(STAMP);
    metadata.discardAll(STAMP);
    return stamp;
  }

  static void countUnstamped(Probe probe) {
    probe.accept((byte[]) null);
  }
}
