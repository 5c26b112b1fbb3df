package io.cutwatch.checker;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** A scratch disk in the heap, for small runs. It reads back just the pieces that were written. */
public final class MemoryPageFile implements PageFile {
  private final Map<Long, byte[]> pages = new HashMap<>();

  @Override
  public synchronized void read(long offset, ByteBuffer into) {
    into.put(Objects.requireNonNull(pages.get(offset), "page was never written"));
  }

  @Override
  public synchronized void write(long offset, ByteBuffer from) {
    byte[] page = new byte[from.remaining()];
    from.get(page);
    pages.put(offset, page);
  }

  @Override
  public synchronized void keepOnly(IntPredicate parts) {
    pages.keySet().removeIf(offset -> !parts.test(PageFile.partOf(offset)));
  }

  @Override
  public synchronized void truncate(long end) {
    pages
        .keySet()
        .removeIf(offset -> offset >= end && PageFile.partOf(offset) == PageFile.partOf(end));
  }

  public synchronized MemoryPageFile copy() {
    var copy = new MemoryPageFile();
    copy.pages.putAll(pages);
    return copy;
  }

  /** How much it holds. */
  public synchronized long bytes() {
    return pages.values().stream().mapToLong(page -> page.length).sum();
  }

  @Override
  public void sync() {
    // Nothing here outlives the process.
  }
}
