package io.cutwatch.checker.scratch;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what a {@link Saver} wrote. */
public final class Loader {
  private final ByteBuffer bytes;

  public Loader(byte[] state) {
    bytes = ByteBuffer.wrap(state);
    int body = state.length - Integer.BYTES;
    if (body < Integer.BYTES || bytes.getInt(body) != Saver.checksum(state, body)) {
      throw new DamagedSnapshotException("the snapshot is damaged");
    }
    if (!isOfThisVersion(state)) {
      throw new DamagedSnapshotException("the snapshot is of another version");
    }
    bytes.position(Integer.BYTES);
  }

  /** False for a state, or a file that begins like one, that another release saved. */
  public static boolean isOfThisVersion(byte[] state) {
    return state.length >= Integer.BYTES && ByteBuffer.wrap(state).getInt() == Saver.VERSION;
  }

  public long nextLong() {
    long zigzag = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = bytes.get();
      zigzag |= (next & 0x7fL) << shift;
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int nextInt() {
    return Math.toIntExact(nextLong());
  }

  public boolean nextBoolean() {
    return nextLong() != 0;
  }

  public String nextText() {
    int[] chars = nextInts();
    return new String(chars, 0, chars.length);
  }

  public int[] nextInts() {
    int[] values = new int[nextInt()];
    Arrays.setAll(values, i -> nextInt());
    return values;
  }

  public long[] nextLongs() {
    long[] values = new long[nextInt()];
    Arrays.setAll(values, i -> nextLong());
    return values;
  }
}
