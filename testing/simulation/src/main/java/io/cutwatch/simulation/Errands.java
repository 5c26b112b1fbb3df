package io.cutwatch.simulation;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Adds short jobs to a scenario, for its run to forget. Some of their messages come very late. */
final class Errands {
  private static final String PREFIX = "errand-";
  private static final int COUNT = 12;
  private static final Watch SPARE_WATCH =
      new Watch("spare", List.of(new Watch.Term(false, false, "lock", "$k", "$p")), null, null);

  private Errands() {}

  static boolean isOne(String process) {
    return process.startsWith(PREFIX);
  }

  /**
   * No process restarts, since one that was given up meanwhile would rightly be a gap. No watch
   * needs the roster, which the jobs may not be on.
   */
  static Scenario addTo(Scenario plain, Random random) {
    List<Step> steps = new ArrayList<>(plain.steps());
    steps.removeIf(step -> step.op() instanceof Step.Restart);
    Long start = plain.steps().get(0).wallMicros();
    for (int job = 0; job < COUNT && !steps.isEmpty(); job++) {
      String name = PREFIX + job;
      int end = random.nextInt(1 + steps.size() / 2);
      for (int message = 0; message < 2; message++) {
        int at = random.nextInt(end, steps.size());
        Step next = steps.get(at);
        if (!isOne(next.process())) {
          steps.add(at, new Step(next.process(), new Step.Receive(name), next.wallMicros()));
        }
      }
      Long wall = steps.get(end).wallMicros();
      steps.addAll(
          end,
          List.of(new Step(name, new Step.Send(name), wall), new Step(name, new Step.End(), wall)));
      steps.add(0, new Step(name, new Step.SetFlag(new FlagId("errand", null), true), start));
    }
    // Each process opens at the start, since no base is made before that.
    plain
        .roster()
        .forEach(name -> steps.add(0, new Step(name, new Step.Send("from " + name), start)));
    List<Watch> watches =
        plain.watches().stream()
            .filter(watch -> watch.terms().stream().noneMatch(Watch.Term::all))
            .filter(watch -> !watch.condition().contains("AT MOST"))
            .toList();
    return new Scenario(steps, watches.isEmpty() ? List.of(SPARE_WATCH) : watches);
  }
}
