package io.cutwatch.load.soak;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many more cores the service needs with the library.
 *
 * @param estimate as measured, so noise can make it negative
 * @param cores by each pair of runs, or of phases
 */
record Rise(double estimate, List<Double> cores, boolean byPhases) {
  /** The median, and the higher one of two. */
  static Rise ofRuns(List<Double> cores) {
    return new Rise(cores.stream().sorted().toList().get(cores.size() / 2), cores, false);
  }

  /**
   * The mean over neighbouring phases, which share their JVMs and whatever else the machine does.
   * Null if the service was stalled in all of them.
   *
   * @param readings for each phase, its CPU nanoseconds and its messages; the first has no library
   */
  static @Nullable Rise ofPhases(List<Long> readings, double messagesPerSecond) {
    List<Double> cores = new ArrayList<>();
    for (int at = 0; at + 3 < readings.size(); at += 4) {
      double without = readings.get(at) / (double) readings.get(at + 1);
      double with = readings.get(at + 2) / (double) readings.get(at + 3);
      if (Double.isFinite(with - without)) {
        cores.add((with - without) * messagesPerSecond / 1e9);
      }
    }
    return cores.isEmpty() ? null : new Rise(mean(cores), cores, true);
  }

  private static double mean(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }

  /**
   * How long each run of a pair is measured: a sixth of the main run, from 5 s to a minute. The
   * compiling of the library's rare paths, which is paid once, weighs less in a longer window.
   */
  static long windowSeconds(Workload main) {
    return Math.max(5, Math.min(60, main.windowMillis() / 1000 / 6));
  }

  /** Compares CPU time a message, so that a run that delivered fewer does not look cheaper. */
  static double of(Window without, Window with) {
    double microsPerMessage =
        with.perMessage(Counter.CPU_MICROS) - without.perMessage(Counter.CPU_MICROS);
    return microsPerMessage * with.perSecond(Counter.DELIVERED) / 1e6;
  }

  /** What the debugger is charged. Noise must not make the library a saving. */
  double charged() {
    return Math.max(0, estimate);
  }

  /** That of the pairs' mean; not a number if there is only one. */
  double standardError() {
    double mean = mean(cores);
    double squares = cores.stream().mapToDouble(one -> (one - mean) * (one - mean)).sum();
    return Math.sqrt(squares / (cores.size() - 1) / cores.size());
  }

  double least() {
    return cores.stream().min(Double::compare).orElseThrow();
  }

  double most() {
    return cores.stream().max(Double::compare).orElseThrow();
  }
}
