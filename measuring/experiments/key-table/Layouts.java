import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.SpareMemory;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;

/** The flat tables are given their final size, half full, which spares them all growing. */
public final class Layouts {
  private static final int BATCH = 128;
  private static final int ROW = 4;
  private static long loaded;

  private interface Table {
    void take(long[] hashes, long time);
  }

  public static void main(String[] args) {
    race(args[0], "warm-up", 1 << 14, 1 << 23, 1024);
    race(args[0], "128,000 keys that repeat", 1 << 17, 1 << 24, 1024);
    race(args[0], "2M keys that repeat", 1 << 21, 1 << 24, 1024);
    race(args[0], "1M new keys", 1 << 20, 1 << 20, 1024);
    race(args[0], "1M new keys in 48 MiB", 1 << 20, 1 << 20, 48);
  }

  private static void race(String layout, String load, int keys, int changes, long mebibytes) {
    Pager pager = new ScratchFile(new MemoryPageFile()).newPager(mebibytes << 20, new SpareMemory(0));
    Table table =
        switch (layout) {
          case "indexed" -> indexed(pager.newScratch());
          case "flat" -> flat(pager.newScratch(), 2 * keys);
          default -> array(2 * keys);
        };
    var random = new SplittableRandom(1);
    long[] hashes = new long[BATCH];
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int done = 0; done < changes; done += BATCH) {
      for (int i = 0; i < BATCH; i++) {
        hashes[i] = Hashes.mix(1L + (keys == changes ? done + i : random.nextInt(keys)));
      }
      table.take(hashes, done);
    }
    double nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    System.out.printf(
        "%s, %s: %.0f ns and %.3f page misses a change%n",
        layout, load, nanos / changes, pager.misses() / (double) changes);
  }

  private static Table indexed(Scratch scratch) {
    var index = new HashIndex(scratch);
    var prefetch = new Prefetch(scratch);
    return (hashes, time) -> {
      prefetch.clear();
      for (long hash : hashes) {
        prefetch.add(hash);
      }
      prefetch.lookUpIn(index);
      prefetch.load(ROW);
      for (int i = 0; i < BATCH; i++) {
        long row = prefetch.address(i);
        if (row == Scratch.NULL || scratch.get(row) != hashes[i]) {
          row = index.find(hashes[i], any -> true);
        }
        if (row == Scratch.NULL) {
          row = scratch.allocate(Scratch.Arena.GROUPS, ROW);
          index.add(hashes[i], row);
        }
        turn(scratch, row, hashes[i], time);
      }
    };
  }

  private static Table flat(Scratch scratch, int slots) {
    long table = scratch.allocate(Scratch.Arena.GROUPS, (long) ROW * slots);
    var prefetch = new Prefetch(scratch);
    return (hashes, time) -> {
      prefetch.clear();
      for (long hash : hashes) {
        prefetch.add(table + place(hash, slots));
      }
      prefetch.load(2 * ROW);
      for (long hash : hashes) {
        long slot = hash;
        for (long there; (there = scratch.get(table + place(slot, slots))) != 0 && there != hash; ) {
          slot++;
        }
        turn(scratch, table + place(slot, slots), hash, time);
      }
    };
  }

  private static Table array(int slots) {
    long[] table = new long[ROW * slots];
    return (hashes, time) -> {
      long sum = 0;
      for (long hash : hashes) {
        sum += table[place(hash, slots)] + table[place(hash + 1, slots) + ROW - 1];
      }
      loaded += sum;
      for (long hash : hashes) {
        long slot = hash;
        while (table[place(slot, slots)] != 0 && table[place(slot, slots)] != hash) {
          slot++;
        }
        int row = place(slot, slots);
        table[row] = hash;
        table[row + 3] = table[row + 2];
        table[row + 2] = time;
      }
    };
  }

  private static int place(long slot, int slots) {
    return ROW * ((int) slot & (slots - 1));
  }

  private static void turn(Scratch scratch, long row, long key, long time) {
    scratch.set(row, key);
    scratch.set(row + 3, scratch.get(row + 2));
    scratch.set(row + 2, time);
  }
}
