package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Turns each process of a scenario, but the first, into a series of jobs. A job mostly lowers its
 * flags and tells its successor before it ends. A hub keeps them all in touch.
 */
final class WithJobs {
  private static final String HUB = "hub";

  private final Random random;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, String> jobs = new HashMap<>();
  private final Map<String, Set<Step.SetFlag>> lowerings = new HashMap<>();

  private WithJobs(long seed) {
    random = Seeds.random(seed ^ 0x10b5);
  }

  /** It leaves out the watches that need a roster, which jobs are not on. */
  static Scenario of(Scenario plain, long seed) {
    var jobs = new WithJobs(seed);
    jobs.play(plain.steps());
    List<Watch> watches =
        plain.watches().stream()
            .filter(watch -> watch.terms().stream().noneMatch(Watch.Term::all))
            .filter(watch -> !watch.condition().contains("AT MOST"))
            .filter(WithJobs::hasFewProcessVariables)
            .toList();
    return Timed.of(new Scenario(jobs.steps, watches));
  }

  /** The oracle tries every choice of jobs. */
  private static boolean hasFewProcessVariables(Watch watch) {
    return watch.terms().stream()
            .map(Watch.Term::process)
            .filter(p -> p.startsWith("$"))
            .distinct()
            .count()
        <= 2;
  }

  private void play(List<Step> plain) {
    int stepsPerJob = 2 + random.nextInt(Math.max(6, plain.size() / 40));
    int gossipOneIn = 1 + random.nextInt(4);
    int sloppyOneIn = 4 << random.nextInt(5);
    for (Step step : plain) {
      String process = step.process();
      boolean isFirstStep = jobs.putIfAbsent(process, process) == null;
      if (!isFirstStep && !process.equals("a") && random.nextInt(stepsPerJob) == 0) {
        replace(process, sloppyOneIn);
      }
      String job = jobs.get(process);
      if (random.nextInt(gossipOneIn) == 0) {
        tell(job, HUB);
        tell(HUB, job);
      }
      add(job, step.op());
      if (step.op() instanceof Step.SetFlag set && set.value()) {
        long holder = set.flag().isGauge() ? 0 : set.number();
        loweringsOf(job).add(new Step.SetFlag(set.flag(), false, holder));
      }
    }
    Set<String> unfinished = new Scenario(steps, List.of()).unfinished();
    unfinished.forEach(process -> add(process, new Step.End()));
  }

  private void replace(String process, int sloppyOneIn) {
    String job = jobs.get(process);
    String next = process + "." + steps.size();
    if (random.nextInt(sloppyOneIn) > 0) {
      loweringsOf(job).forEach(lowering -> add(job, lowering));
    }
    if (random.nextInt(sloppyOneIn) > 0) {
      tell(job, HUB);
    }
    add(job, new Step.End());
    jobs.put(process, next);
    if (random.nextInt(sloppyOneIn) > 0) {
      tell(HUB, next);
    }
  }

  private Set<Step.SetFlag> loweringsOf(String job) {
    return lowerings.computeIfAbsent(job, first -> new LinkedHashSet<>());
  }

  private void tell(String from, String to) {
    String message = "news-" + steps.size();
    add(from, new Step.Send(message));
    add(to, new Step.Receive(message));
  }

  private void add(String process, Step.Op op) {
    steps.add(new Step(process, op, null));
  }
}
