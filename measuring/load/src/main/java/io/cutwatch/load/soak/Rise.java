package io.cutwatch.load.soak;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Workload;
import java.util.List;

/**
 * How many more cores the service needs with the library, by each pair of runs.
 *
 * @param cores in the order of the pairs; noise can make one negative
 */
record Rise(List<Double> cores) {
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

  /** What the debugger is charged: the median, the higher one of two, and never less than 0. */
  double charged() {
    return Math.max(0, cores.stream().sorted().toList().get(cores.size() / 2));
  }

  double least() {
    return cores.stream().min(Double::compare).orElseThrow();
  }

  double most() {
    return cores.stream().max(Double::compare).orElseThrow();
  }
}
