package io.cutwatch.checker;

import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/**
 * A checker's scratch disk. An offset's high bits name a <em>part</em>, which can be deleted by
 * itself. Each call moves all the remaining bytes, or throws. Tasks that run at once use it, each
 * for pages of its own.
 */
public interface PageFile {
  int PART_SHIFT = 43;

  static long startOf(int part) {
    return (long) part << PART_SHIFT;
  }

  static int partOf(long offset) {
    return (int) (offset >>> PART_SHIFT);
  }

  void read(long offset, ByteBuffer into);

  void write(long offset, ByteBuffer from);

  /** Makes earlier writes durable before the snapshot that is being taken is stored. */
  void sync();

  /** Nothing from this offset to the end of its part is needed, so the file may give that up. */
  default void truncate(long offset) {}

  /** Deletes every other part. */
  void keepOnly(IntPredicate parts);
}
