package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A scenario whose faults all fall in its first half. Then spools are freed, the survivors pass one
 * message twice round a ring, and they alone play the second half.
 */
final class Recovery implements Faults {
  private final boolean live;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Step, Set<Fault>> faults = new HashMap<>();
  private final Set<String> survivors = new LinkedHashSet<>();
  private final Scenario scenario;
  private final long recoveredMicros;

  Recovery(Scenario original, Faults source) {
    live = source.live();
    int half = original.steps().size() / 2;
    survivors.addAll(original.roster());
    for (int i = 0; i < half; i++) {
      Step step = original.steps().get(i);
      Set<Fault> own = source.before(step);
      add(step.process(), step.op(), own);
      if (own.contains(Fault.CUT_OFF)
          || own.contains(Fault.HOST_LOST)
          || step.op() instanceof Step.End) {
        survivors.remove(step.process());
      }
    }
    recover();
    recoveredMicros = nextMicros();
    playWithSurvivors(original.steps().subList(half, original.steps().size()));
    scenario = new Scenario(steps, original.watches());
  }

  private void recover() {
    survivors.forEach(process -> mark(process, true, Set.of(Fault.SPOOL_FREED)));
    String message = null;
    for (int round = 0; round < 2; round++) {
      for (String process : survivors) {
        if (message != null) {
          add(process, new Step.Receive(message), Set.of());
        }
        message = "ring " + steps.size();
        add(process, new Step.Send(message), Set.of());
      }
    }
    survivors.forEach(process -> mark(process, false, Set.of()));
  }

  /** With vector stamps, a history has what was heard only as of its last event. */
  private void mark(String process, boolean value, Set<Fault> own) {
    add(process, new Step.SetFlag(new FlagId("recovering", null), value), own);
  }

  private void playWithSurvivors(List<Step> rest) {
    Set<String> sent = new HashSet<>();
    List<Step> all = new ArrayList<>(steps);
    all.addAll(rest);
    for (Step step : all) {
      if (step.op() instanceof Step.Send send && survivors.contains(step.process())) {
        sent.add(send.message());
      }
    }
    for (Step step : rest) {
      if (survivors.contains(step.process())
          && !(step.op() instanceof Step.Receive receive && !sent.contains(receive.message()))) {
        add(step.process(), step.op(), Set.of());
      }
    }
  }

  private void add(String process, Step.Op op, Set<Fault> own) {
    Step step = new Step(process, op, nextMicros());
    steps.add(step);
    faults.put(step, own);
  }

  private long nextMicros() {
    return 1_000_000 + 10L * steps.size();
  }

  /** It is {@link Timed}. */
  Scenario scenario() {
    return scenario;
  }

  /** By watch, the matches among survivors whose intervals all last beyond the recovery. */
  Map<String, List<Match>> laterMatches() {
    List<Watch> later = new ArrayList<>();
    for (Watch watch : scenario.watches()) {
      // What held before a loss does not count towards FOR.
      long lasted = recoveredMicros + (watch.forMicros() == null ? 0 : watch.forMicros());
      long since = Math.max(lasted, watch.sinceMicros() == null ? 0 : watch.sinceMicros());
      later.add(
          watch.withLimits(watch.withinMicros(), watch.forMicros(), watch.whileAlive(), since));
    }
    Map<String, List<Match>> matches = new HashMap<>();
    Oracle.answers(new Scenario(steps, later))
        .forEach((watch, answer) -> matches.put(watch, answer.matches()));
    return matches;
  }

  boolean hasDamageAndLoss() {
    Set<Fault> all = faults.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    all.remove(Fault.SPOOL_FREED);
    return all.remove(Fault.BAD_STAMP) && !all.isEmpty();
  }

  @Override
  public Set<Fault> before(Step step) {
    return faults.getOrDefault(step, Set.of());
  }

  @Override
  public boolean live() {
    return live;
  }

  @Override
  public String toString() {
    return steps.stream()
        .limit(100)
        .map(step -> step.toJson() + " " + before(step))
        .collect(Collectors.joining("\n"));
  }
}
