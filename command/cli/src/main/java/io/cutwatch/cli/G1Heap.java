package io.cutwatch.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** This JVM's heap, under the flags that the launcher gives a node whose heap may grow. */
final class G1Heap implements HeapSizing.Heap {
  /** The launcher sets it with those flags, to whether to {@link #touch} the heap. */
  private static final String PROPERTY = "cutwatch.touchHeap";

  /** Just under one of the collector's regions, and so a region of its own. */
  private static final int TOUCHED_BYTES = (16 << 20) - 64;

  /** The young part, and room to collect it. */
  private static final long SPARE_BYTES = 192 << 20;

  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  private final HotSpotDiagnosticMXBean flags =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final int usualMostFree = flag(MOST_FREE);
  private final MemoryPoolMXBean old;
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

  private int leastFree = flag(LEAST_FREE);
  private int mostFree = usualMostFree;

  private G1Heap(MemoryPoolMXBean old) {
    this.old = old;
  }

  /** Empty if the user has fixed the heap's size, or has chosen another collector. */
  static Optional<G1Heap> find() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen") && System.getProperty(PROPERTY) != null)
        .findAny()
        .map(G1Heap::new);
  }

  /**
   * Writes to the regions that the old part will fill first. A collection that promoted into memory
   * never yet touched took up to 0.25 s in a virtual machine. The JVM's flag for this would also
   * touch all that the heap grows by, in one pause.
   */
  void touch() {
    if (Boolean.getBoolean(PROPERTY)) {
      long most = Math.min(bytes() / 100 * HeapSizing.MARKED_AT_PERCENT, bytes() - SPARE_BYTES);
      long bytes = most - oldBytes() - TOUCHED_BYTES;
      List<byte[]> zeroed = new ArrayList<>();
      while (zeroed.size() < bytes / TOUCHED_BYTES) {
        zeroed.add(new byte[TOUCHED_BYTES]);
      }
    }
  }

  @Override
  public long bytes() {
    return Runtime.getRuntime().totalMemory();
  }

  @Override
  public long oldBytes() {
    return old.getUsage().getUsed();
  }

  @Override
  public long collections() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }

  @Override
  public void mark() {
    System.gc();
  }

  /** The most that the JVM started with bounds both. It refuses a least that is above the most. */
  @Override
  public void keepFree(int leastPercent, int mostPercent) {
    int most = Math.min(mostPercent, usualMostFree);
    int least = Math.min(leastPercent, most);
    if (least != leastFree || most != mostFree) {
      setFlag(LEAST_FREE, Math.min(least, mostFree));
      setFlag(MOST_FREE, most);
      setFlag(LEAST_FREE, least);
      leastFree = least;
      mostFree = most;
    }
  }

  private int flag(String name) {
    return Integer.parseInt(flags.getVMOption(name).getValue());
  }

  private void setFlag(String name, int value) {
    flags.setVMOption(name, Integer.toString(value));
  }
}
