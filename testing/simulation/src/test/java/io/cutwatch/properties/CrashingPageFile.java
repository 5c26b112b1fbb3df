package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.PageFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** A scratch disk on which a crash keeps, loses or tears each write since the last sync. */
final class CrashingPageFile implements PageFile {
  private final Map<Long, byte[]> synced = new HashMap<>();
  private final Map<Long, byte[]> unsynced = new TreeMap<>();

  @Override
  public void read(long offset, ByteBuffer into) {
    into.put(requireNonNull(unsynced.getOrDefault(offset, synced.get(offset)), "never written"));
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    byte[] page = new byte[from.remaining()];
    from.get(page);
    unsynced.put(offset, page);
  }

  @Override
  public void sync() {
    synced.putAll(unsynced);
    unsynced.clear();
  }

  @Override
  public void keepOnly(IntPredicate parts) {
    synced.keySet().removeIf(offset -> !parts.test(PageFile.partOf(offset)));
    unsynced.keySet().removeIf(offset -> !parts.test(PageFile.partOf(offset)));
  }

  void crash(Random random) {
    unsynced.values().removeIf(page -> random.nextBoolean());
    for (byte[] page : unsynced.values()) {
      if (random.nextBoolean()) {
        Arrays.fill(page, page.length / 2, page.length, (byte) 0x55);
      }
    }
    sync();
  }
}
