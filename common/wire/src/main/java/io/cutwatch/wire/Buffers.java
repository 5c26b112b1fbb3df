package io.cutwatch.wire;

import java.nio.ByteBuffer;

/**
 * The memory that all links of a thread use in turn, so that it stays in the processor's cache. A
 * link copies what it must keep.
 */
final class Buffers {
  /** The most that one call reads or writes. */
  static final int SOCKET_BYTES = 128 << 10;

  /** More than TLS needs for one record. */
  static final int RECORD_BYTES = 20 << 10;

  /** What sockets are given. For any other buffer, the JDK would first look for one like it. */
  final ByteBuffer direct = ByteBuffer.allocateDirect(SOCKET_BYTES);

  /** What has been read from a socket. */
  final ByteBuffer received = ByteBuffer.allocate(SOCKET_BYTES);

  /** That, once it is decrypted. */
  final ByteBuffer decrypted;

  /** The frame that is being sent. */
  final Encoder frame = new Encoder();

  /** Some of that, once it is encrypted. */
  final ByteBuffer encrypted;

  Buffers(boolean forTls) {
    decrypted = ByteBuffer.allocate(forTls ? SOCKET_BYTES + RECORD_BYTES : 0);
    encrypted = ByteBuffer.allocate(forTls ? SOCKET_BYTES : 0);
  }

  /** Takes the remaining bytes into a buffer of their own. */
  static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }
}
