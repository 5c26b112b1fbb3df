package io.cutwatch.probe.internal;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** What both kinds of stamp share. */
final class Stamps {
  /** No real clock gets this far, and the margin keeps a direct stamp's 47 bits from wrapping. */
  static final long TIME_LIMIT = 1L << 46;

  /** Sent when the true stamp cannot be. No stamp is one byte long, so it becomes a DAMAGE. */
  private static final byte UNREADABLE = (byte) 0xff;

  private static final AtomicBoolean WARNED_OF_ROOM = new AtomicBoolean();

  private Stamps() {}

  static byte[] unreadable() {
    return new byte[] {UNREADABLE};
  }

  /** Returns false if not even that fits. */
  static boolean putUnreadable(@Nullable ByteBuffer into) {
    if (into == null || !fits(into, 1)) {
      return false;
    }
    into.put(UNREADABLE);
    return true;
  }

  static boolean fits(@Nullable ByteBuffer into, int bytes) {
    return into != null && into.remaining() >= bytes && !into.isReadOnly();
  }

  static void warnOfRoom() {
    if (!WARNED_OF_ROOM.getAndSet(true)) {
      Warnings.warn("a buffer had no room for a stamp; leave Probe.maxStampBytes() free");
    }
  }

  static String toText(byte[] stamp) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(stamp);
  }

  static byte @Nullable [] fromText(@Nullable String text) {
    try {
      return text == null ? null : Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      return unreadable();
    }
  }
}
