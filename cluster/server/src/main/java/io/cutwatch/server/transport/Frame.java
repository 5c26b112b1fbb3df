package io.cutwatch.server.transport;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * A request or its answer.
 *
 * <pre>
 * version (1 byte) | kind (1 byte) | length of the body (4 bytes, big-endian) | body
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
public record Frame(Kind kind, byte[] body) {
  static final int MAX_BODY_BYTES = 32 << 20;

  /** A socket takes this much without waiting for the other end, if it has nothing else to send. */
  static final int SMALL_BYTES = 8 << 10;

  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 6;
  private static final int CHUNK_BYTES = 64 << 10;
  private static final Kind[] KINDS = Kind.values();

  /** The kinds' order is part of the protocol. */
  public enum Kind {
    ANSWER,
    /** The frame's body is the cause, in UTF-8. */
    FAILURE,
    /** Any of the ledger's own requests. The next four are Raft's. */
    REQUEST,
    APPEND,
    SNAPSHOT,
    VOTE,
    START_ELECTION,
    /** Entries for the leader, answered with nothing once they are committed. */
    FORWARD
  }

  /** Writes a stretch of bytes. */
  interface Sink {
    void write(byte[] bytes, int offset, int length) throws IOException;
  }

  /** A small frame is one write. A large one goes in chunks, so that no buffer has to match it. */
  void writeTo(Sink out) throws IOException {
    int first = Math.min(body.length, CHUNK_BYTES);
    ByteBuffer start = ByteBuffer.allocate(HEADER_BYTES + first);
    start.put(VERSION).put(code(kind)).putInt(body.length).put(body, 0, first);
    out.write(start.array(), 0, start.capacity());
    for (int offset = first; offset < body.length; offset += CHUNK_BYTES) {
      out.write(body, offset, Math.min(CHUNK_BYTES, body.length - offset));
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private static byte code(Kind kind) {
    return (byte) kind.ordinal();
  }

  static Frame readFrom(DataInputStream in) throws IOException {
    if (in.readByte() != VERSION) {
      throw new ProtocolException("not a version of the ledger's protocol that this program knows");
    }
    int kind = in.readUnsignedByte();
    int length = in.readInt();
    if (kind >= KINDS.length || length < 0 || length > MAX_BODY_BYTES) {
      throw new ProtocolException("a frame of kind " + kind + " and " + length + " bytes");
    }
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException("a frame broke off");
    }
    return new Frame(KINDS[kind], body);
  }
}
