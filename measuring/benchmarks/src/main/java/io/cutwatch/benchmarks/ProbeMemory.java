package io.cutwatch.benchmarks;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.PeerTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/**
 * A probe's memory: live heap, and the resident part of its mapped spool. No shipper runs, so the
 * spool's slots fill. It needs Linux.
 */
public final class ProbeMemory {
  private static final int PROBES = 8;

  /** Past the bounds on true keys, in number and in text. */
  private static final int TOO_MANY_KEYS = 40_000;

  private ProbeMemory() {}

  public static void main(String[] arguments) throws IOException {
    long before = kibibytes("RssAnon:");
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      use(spool.open("a"), spool, 1, 1);
      System.out.printf(
          Locale.ROOT,
          "a JVM's first probe, with the classes and thread that all share: %,d KiB%n",
          kibibytes("RssAnon:") - before);
    }
    for (StampKind kind : StampKind.values()) {
      measure(kind, Timed.PROCESSES, 100);
      measure(kind, PeerTable.CAPACITY - 1, TOO_MANY_KEYS);
    }
  }

  private static void measure(StampKind kind, int peers, int keys) throws IOException {
    try (ScratchSpool spool = new ScratchSpool(kind)) {
      long heap = liveHeapKibibytes();
      for (int probe = 0; probe < PROBES; probe++) {
        use(spool.open("p" + probe), spool, peers, keys);
      }
      System.out.printf(
          Locale.ROOT,
          "%s, %,d peers, %,d true keys of each form: heap %,d KiB, spool %,d KiB%n",
          kind,
          peers,
          keys,
          (liveHeapKibibytes() - heap) / PROBES,
          residentSpoolKibibytes(spool) / PROBES);
    }
  }

  private static void use(Probe probe, ScratchSpool spool, int peers, int keys) {
    for (int i = 0; i < peers; i++) {
      Probe peer = spool.peer();
      peer.flag("up").set(true);
      probe.accept(peer.stamp());
    }
    KeyedFlag lock = probe.keyedFlag("lock");
    for (int key = 0; key < keys; key++) {
      lock.set("account-" + key, true);
    }
    for (int key = 0; key < keys; key++) {
      lock.set(key, true);
    }
    probe.accept(probe.stamp());
  }

  private static long liveHeapKibibytes() {
    System.gc();
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1024;
  }

  private static long residentSpoolKibibytes(ScratchSpool spool) throws IOException {
    long sum = 0;
    boolean inSpool = false;
    for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
      inSpool |= line.contains(spool.root().toString());
      if (inSpool && line.startsWith("Rss:")) {
        sum += number(line);
        inSpool = false;
      }
    }
    return sum;
  }

  private static long kibibytes(String field) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(ProbeMemory::number)
        .sum();
  }

  private static long number(String line) {
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
