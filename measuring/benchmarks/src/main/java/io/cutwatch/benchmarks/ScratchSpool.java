package io.cutwatch.benchmarks;

import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real probes on a temporary spool, and the one thing that a shipper does for them. */
final class ScratchSpool implements AutoCloseable {
  static final String RUN = "benchmark";

  /** Never reached, so that no figure is that of a probe which drops its records. */
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final StampKind kind;
  private final Path root = Files.createTempDirectory("cutwatch-benchmark");
  private final SpoolRun run = new Spool(root).run(RUN);
  private final List<Probe> probes = new ArrayList<>();
  private final List<SpoolReader> readers = new ArrayList<>();
  private int peers;

  ScratchSpool(StampKind kind) throws IOException {
    this.kind = kind;
  }

  Path root() {
    return root;
  }

  Probe open(String process) {
    Probe probe =
        Probe.builder(process).run(RUN).spool(root).stamps(kind).spoolLimit(NO_LIMIT).open();
    probes.add(probe);
    return probe;
  }

  /** Another process of the run, which serves only to make stamps. */
  Probe peer() {
    return ScriptedProbe.open(RUN, "peer", ++peers, kind).probe();
  }

  /** Releases all that has been written. */
  void ship() throws IOException {
    if (readers.isEmpty()) {
      for (SpoolEntry entry : run.histories()) {
        readers.add(entry.open());
      }
    }
    for (SpoolReader reader : readers) {
      reader.release(reader.length());
    }
  }

  @Override
  public void close() throws IOException {
    readers.forEach(SpoolReader::close);
    probes.forEach(Probe::close);
    Directories.deleteTree(root);
  }
}
