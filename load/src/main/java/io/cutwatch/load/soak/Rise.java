package io.cutwatch.load.soak;

import io.cutwatch.load.tidewater.Counter;
import java.util.List;

/**
 * How many more cores the service needs with the library, by each pair of runs.
 *
 * @param cores in the order of the pairs; noise can make one negative
 */
record Rise(List<Double> cores) {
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
