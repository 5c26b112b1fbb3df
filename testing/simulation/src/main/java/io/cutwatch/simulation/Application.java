package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.Projects;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Step;
import io.cutwatch.properties.Judge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The watched program and its user: plays the scenario into the spools, and runs the commands. */
final class Application {
  private final World world;
  private final Map<String, FakeSpool> spools = new HashMap<>();
  private final List<Step> steps;

  Application(World world) {
    this.world = world;
    steps = world.scenario.steps();
    world.spools.values().forEach(spool -> spools.put(spool.history.process(), spool));
  }

  /** Schedules all of it, to end within so long. */
  void schedule(long millis) {
    scheduleSteps(millis);
    long finishMillis = millis * (earliestFinish() + 1) / steps.size();
    finishMillis += world.random.nextBoolean() ? 0 : millis - finishMillis;
    // The run may start after its processes, so their spools have to wait for it.
    long startMillis = world.random.nextBoolean() ? 0 : world.random.nextLong(finishMillis + 1);
    scheduleRun(startMillis, millis, finishMillis);
  }

  /** The run has all its watches at once, and outlasts the program. So it is trimmed often. */
  void scheduleWithinARun(long millis) {
    scheduleSteps(3 * millis / 4);
    scheduleRun(0, 0, millis);
  }

  private void scheduleSteps(long millis) {
    for (int i = 0; i < steps.size(); i++) {
      int step = i;
      world.time.after(millis * i / steps.size(), () -> play(step));
    }
  }

  private void scheduleRun(long startMillis, long lastWatchMillis, long finishMillis) {
    List<WatchSpec> watches = Judge.watches(world.scenario);
    int early = world.random.nextInt(watches.size() + 1);
    boolean rosterFirst = world.random.nextBoolean();
    List<String> roster =
        world.scenario.roster().stream()
            .filter(name -> !(rosterFirst && Errands.isOne(name)))
            .toList();
    List<String> hosts = world.hosts.stream().map(host -> host.name).toList();
    command(
        startMillis,
        new Command.StartRun(
            World.RUN,
            rosterFirst ? roster : null,
            hosts,
            watches.subList(0, early),
            0,
            false,
            world.retention.millis(),
            null,
            Projects.NONE,
            world.random.nextBoolean() ? null : DelayBudget.LEAST_MILLIS));
    if (early < watches.size()) {
      command(
          world.random.nextLong(startMillis, lastWatchMillis + 1),
          new Command.AddWatches(World.RUN, watches.subList(early, watches.size())));
    }
    command(finishMillis, new Command.FinishRun(World.RUN, roster, List.of(), 0));
  }

  private void command(long delayMillis, Command command) {
    world.time.after(delayMillis, () -> world.ledger.apply(command));
  }

  /**
   * The step after which every process has started, and those that never end have done all that
   * they will. The others may end after the finish.
   */
  private int earliestFinish() {
    Set<String> unfinished = world.scenario.unfinished();
    List<String> processes = steps.stream().map(Step::process).toList();
    return world.scenario.roster().stream()
        .mapToInt(p -> unfinished.contains(p) ? processes.lastIndexOf(p) : processes.indexOf(p))
        .max()
        .orElseThrow();
  }

  private void play(int index) {
    Step step = steps.get(index);
    FakeSpool spool = Objects.requireNonNull(spools.get(step.process()));
    if (!(step.op() instanceof Step.End)) {
      spool.publish(
          isLast(index) ? spool.history.bytes().length : world.recording.lengthAfter(index));
    } else if (spool.hasStarted() && world.random.nextBoolean()) {
      spool.kill();
    } else {
      spool.end();
    }
  }

  private boolean isLast(int index) {
    String process = steps.get(index).process();
    return IntStream.range(index + 1, steps.size())
        .noneMatch(later -> steps.get(later).process().equals(process));
  }
}
