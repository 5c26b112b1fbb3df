package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Messages as bytes, one after another. The payload is only a number, since nobody reads it.
 *
 * <pre>
 * int frame bytes, int receiver, long due micros, int payload bytes,
 * byte kind, byte hops, short flag, int subject, int origin, int target, int plant | stamp
 * </pre>
 */
final class Frames {
  static final int HEADER_BYTES = 40;

  private static final int RECEIVER_AT = 4;
  private static final int DUE_AT = 8;
  private static final int PAYLOAD_BYTES_AT = 16;
  private static final int KIND_AT = 20;
  private static final int HOPS_AT = 21;
  private static final int FLAG_AT = 22;
  private static final int SUBJECT_AT = 24;
  private static final int ORIGIN_AT = 28;
  private static final int TARGET_AT = 32;
  private static final int PLANT_AT = 36;
  private static final Kind[] KINDS = Kind.values();

  private Frames() {}

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The buffer, or a larger copy of it. */
  static ByteBuffer withRoom(ByteBuffer frames, int bytes) {
    return frames.remaining() >= bytes
        ? frames
        : wrap(new byte[2 * (frames.position() + bytes)]).put(frames.flip());
  }

  /** Writes a header. The caller may append a stamp, and then calls {@link #end}. */
  @SuppressWarnings("EnumOrdinal") // Both ends are the same build.
  static void begin(ByteBuffer into, int to, long dueMicros, int payloadBytes, Message message) {
    int at = into.position();
    into.putInt(at + RECEIVER_AT, to)
        .putLong(at + DUE_AT, dueMicros)
        .putInt(at + PAYLOAD_BYTES_AT, payloadBytes)
        .put(at + KIND_AT, (byte) message.kind().ordinal())
        .put(at + HOPS_AT, (byte) message.hops())
        .putShort(at + FLAG_AT, (short) message.flag())
        .putInt(at + SUBJECT_AT, message.subject())
        .putInt(at + ORIGIN_AT, message.origin())
        .putInt(at + TARGET_AT, message.target())
        .putInt(at + PLANT_AT, message.plant())
        .position(at + HEADER_BYTES);
  }

  static void end(ByteBuffer into, int at) {
    into.putInt(at, into.position() - at);
  }

  static int frameBytes(ByteBuffer frames, int at) {
    return frames.getInt(at);
  }

  static int receiver(ByteBuffer frames, int at) {
    return frames.getInt(at + RECEIVER_AT);
  }

  static long dueMicros(ByteBuffer frames, int at) {
    return frames.getLong(at + DUE_AT);
  }

  static int payloadBytes(ByteBuffer frames, int at) {
    return frames.getInt(at + PAYLOAD_BYTES_AT);
  }

  static Message message(ByteBuffer frames, int at) {
    return new Message(
        KINDS[frames.get(at + KIND_AT)],
        frames.getInt(at + SUBJECT_AT),
        frames.getInt(at + ORIGIN_AT),
        frames.getInt(at + TARGET_AT),
        frames.get(at + HOPS_AT),
        frames.getShort(at + FLAG_AT),
        frames.getInt(at + PLANT_AT));
  }
}
