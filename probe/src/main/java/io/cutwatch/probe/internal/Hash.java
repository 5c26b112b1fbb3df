package io.cutwatch.probe.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The one hash of the formats. It catches accidents; it is no defence against forgery. */
public final class Hash {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Hash() {}

  public static long of(long seed, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return of(seed, bytes, bytes.length);
  }

  /** Folds in little-endian words, the last one padded with zeros. */
  static long of(long seed, byte[] bytes, int length) {
    long hash = seed + length;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      hash = mix(hash ^ word(bytes, at));
    }
    return mix(hash ^ littleEndian(bytes, at, length - at));
  }

  /** MurmurHash3's finalizer. */
  static long mix(long value) {
    long x = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
    x = (x ^ (x >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return x ^ (x >>> 33);
  }

  public static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static long littleEndian(byte[] bytes, int at, int count) {
    long value = 0;
    for (int i = 0; i < count; i++) {
      value |= (bytes[at + i] & 0xffL) << (8 * i);
    }
    return value;
  }
}
