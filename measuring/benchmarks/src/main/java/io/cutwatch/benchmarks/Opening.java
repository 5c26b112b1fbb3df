package io.cutwatch.benchmarks;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.util.Locale;

/**
 * Opens and closes one probe after another in a run whose spools nothing removes. Each takes 260
 * KiB of the temporary directory's disk.
 */
public final class Opening {
  private static final int DEFAULT_PROCESSES = 10_000;
  private static final int REPORTS = 5;

  private Opening() {}

  public static void main(String[] arguments) throws IOException {
    int processes = arguments.length > 0 ? Integer.parseInt(arguments[0]) : DEFAULT_PROCESSES;
    int step = processes / REPORTS;
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      for (int opened = 0; opened < REPORTS * step; opened += step) {
        long start = System.nanoTime();
        for (int job = opened; job < opened + step; job++) {
          Probe.builder("job-" + job).run(ScratchSpool.RUN).spool(spool.root()).open().close();
        }
        double rate = step * 1e9 / (System.nanoTime() - start);
        System.out.printf(Locale.ROOT, "up to %,d: %,.0f opened a second%n", opened + step, rate);
      }
    }
  }
}
