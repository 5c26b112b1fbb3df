package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Hosts whose clocks differ. A debugger is shown their times, and is judged by the true ones.
 *
 * @param hosts by process, an index into the offsets
 */
public record Skew(Map<String, Integer> hosts, List<Long> offsetsMicros) {
  private static final int HOSTS = 3;

  /** No two clocks differ by more than this, and some often do by just that. */
  public static Skew draw(List<String> processes, long mostMicros, Random random) {
    Map<String, Integer> hosts = new HashMap<>();
    processes.forEach(process -> hosts.put(process, random.nextInt(HOSTS)));
    return new Skew(hosts, List.of(0L, random.nextLong(mostMicros + 1), mostMicros));
  }

  public String hostOf(String process) {
    return "host-" + hosts.get(process);
  }

  /** As seen, if one host's clock is also set by so much just before the step with this index. */
  public Scenario asSeenIfSet(Scenario truth, String host, int index, long byMicros) {
    List<Step> steps = new ArrayList<>(asSeen(truth).steps());
    steps
        .subList(index, steps.size())
        .replaceAll(
            step ->
                hostOf(step.process()).equals(host)
                    ? new Step(
                        step.process(), step.op(), requireNonNull(step.wallMicros()) + byMicros)
                    : step);
    return new Scenario(steps, truth.watches());
  }

  public static Skew ofOneHost(List<String> processes) {
    Map<String, Integer> hosts = new HashMap<>();
    processes.forEach(process -> hosts.put(process, 0));
    return new Skew(hosts, List.of(0L));
  }

  /** Every step must have a time. */
  public Scenario asSeen(Scenario truth) {
    return new Scenario(truth.steps().stream().map(this::asSeen).toList(), truth.watches());
  }

  private Step asSeen(Step step) {
    long offset = offsetsMicros.get(requireNonNull(hosts.get(step.process())));
    return new Step(step.process(), step.op(), requireNonNull(step.wallMicros()) + offset);
  }

  /**
   * The watch with its WITHIN or FOR easier by so much, or harder if that is negative. The limit
   * may then be below zero, which no condition can say.
   */
  public static Watch loosened(Watch watch, long micros) {
    Long within = watch.withinMicros();
    Long lasting = watch.forMicros();
    return watch.withLimits(
        within == null ? null : within + micros,
        lasting == null ? null : lasting - micros,
        watch.whileAlive() && micros < 0,
        watch.sinceMicros());
  }
}
