package io.cutwatch.probe;

import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Plays the shipper for one history: reads what is new, keeps it and releases it. */
final class Shipment implements AutoCloseable {
  static final String RUN = "test";

  private static final long PATIENCE_NANOS = 60_000_000_000L;

  final SpoolEntry entry;
  final SpoolReader reader;
  private final Path root;
  private final ByteArrayOutputStream shipped = new ByteArrayOutputStream();

  /** Ships the first history of the process that it finds. */
  Shipment(Path root, String process) throws IOException {
    this.root = root;
    for (SpoolEntry candidate : histories(root)) {
      try (SpoolReader look = candidate.open()) {
        if (look.process().equals(process)) {
          entry = candidate;
          reader = candidate.open();
          return;
        }
      }
    }
    throw new AssertionError(process + " has no history");
  }

  static ProbeBuilder probe(Path root, String process, StampKind kind) {
    return Probe.builder(process).run(RUN).spool(root).stamps(kind);
  }

  static List<SpoolEntry> histories(Path root) throws IOException {
    return new Spool(root).run(RUN).histories();
  }

  static void await(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new AssertionError("the condition never came true");
      }
      Thread.sleep(2);
    }
  }

  void ship(int mostBytes) throws IOException {
    byte[] bytes = new byte[(int) Math.min(mostBytes, reader.length() - shipped.size())];
    reader.read(shipped.size(), bytes, 0, bytes.length);
    shipped.writeBytes(bytes);
    reader.release(shipped.size());
  }

  DecodedHistory shipAll() throws IOException {
    ship(Integer.MAX_VALUE);
    return new DecodedHistory(shipped.toByteArray());
  }

  /** The run's other histories, of which nothing may have been released. */
  List<DecodedHistory> others() throws IOException {
    List<DecodedHistory> others = new ArrayList<>();
    for (SpoolEntry other : histories(root)) {
      if (!other.equals(entry)) {
        try (SpoolReader look = other.open()) {
          byte[] bytes = new byte[(int) look.length()];
          look.read(0, bytes, 0, bytes.length);
          others.add(new DecodedHistory(bytes));
        }
      }
    }
    return others;
  }

  @Override
  public void close() {
    reader.close();
  }
}
