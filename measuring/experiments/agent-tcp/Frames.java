/**
 * The layout of a busy connection's stream. From an agreed offset it has a token, and then frames:
 * the payload's length, the stamp's length, the hops of its news, the stamp, the payload.
 */
final class Frames {
  /** It is random, so no program's bytes are the same. */
  static final int TOKEN_BYTES = 16;

  static final int FIXED_BYTES = 2 * Integer.BYTES + 1;

  /** A shorter stamp is padded, so that a reader may ask for this much and get no payload. */
  static final int LEAST_HEAD_BYTES = FIXED_BYTES + 16;

  static final int MAX_STAMP_BYTES = 1 << 20;

  private Frames() {}

  static int headBytes(int stampBytes) {
    return Math.max(LEAST_HEAD_BYTES, FIXED_BYTES + stampBytes);
  }
}
