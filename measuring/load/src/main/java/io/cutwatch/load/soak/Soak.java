package io.cutwatch.load.soak;

import io.cutwatch.load.profile.TimeTables;
import io.cutwatch.load.rig.Profiles;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.load.tidewater.Workload;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole soak: pairs of runs without and with the library, in turn. All are short but the very
 * last, the main run, which gives every figure except the application's rise in CPU.
 */
public final class Soak {
  private static final int QUIET_PERIOD_SECONDS = 60;

  /**
   * What to run.
   *
   * @param pairs 0 for the main run alone
   * @param alternatingSeconds above 0, a run in short phases measures the rise, in place of pairs
   */
  public record Plan(
      Workload workload,
      Setup setup,
      int pairs,
      int alternatingSeconds,
      boolean faults,
      @Nullable Pause pause) {}

  /** When a watched process is stopped and woken, in seconds from the opening of the window. */
  public record Pause(int fromSecond, int untilSecond) {}

  private final Rig rig;
  private final Plan plan;
  private final @Nullable TimeSeries series;
  private final @Nullable Writer profile;
  private final Consumer<String> log;

  public Soak(
      Rig rig,
      Plan plan,
      @Nullable TimeSeries series,
      @Nullable Writer profile,
      Consumer<String> log) {
    this.rig = rig;
    this.plan = plan;
    this.series = series;
    this.profile = profile;
    this.log = log;
  }

  public Figures run() throws IOException, InterruptedException {
    rig.measureNodes();
    Workload brief = plan.workload().cutTo(Rise.windowSeconds(plan.workload()) * 1000L);
    List<Double> rises = new ArrayList<>();
    Answers earlier = Answers.NONE;
    Window without = null;
    for (int pair = 1; pair <= plan.pairs(); pair++) {
      log.accept("pair " + pair + " of " + plan.pairs() + ": a short run without the library");
      without = trial(brief).runWithoutLibrary();
      if (pair < plan.pairs()) {
        log.accept("pair " + pair + " of " + plan.pairs() + ": a short run with it");
        Trial.Outcome with = trial(brief).run(new Trial.Observer() {});
        rises.add(Rise.of(without, with.window()));
        earlier = earlier.withMistakesOf(with.answers());
        if (rig.saboteur().isEmpty() && with.answers().allRight()) {
          with.runs().forEach(rig.debugger()::deleteRun);
        }
      }
    }

    // Read here, since the nodes are still erasing the run in phases as the main one starts.
    long diskBefore = Trial.diskBytes(rig.debugger().status());
    List<Long> phases = List.of();
    if (plan.alternatingSeconds() > 0) {
      log.accept("a run in short phases without and with the library");
      phases =
          trial(plan.workload().alternatingFor(plan.alternatingSeconds() * 1000L)).runInPhases();
    }

    log.accept("the main run");
    NodeFaults faults =
        plan.faults()
            ? new NodeFaults(
                rig.saboteur().orElseThrow(), rig.nodes().size(), plan.workload().seed(), log)
            : null;
    Profiles profiles = profile == null ? null : rig.startProfiles();
    Trial.Outcome main = trial(plan.workload()).run(new MainRun(faults, profiles), diskBefore);
    if (series != null) {
      series.addPlants(main.window().from().service().micros(), main.delays());
    }
    if (without != null) {
      rises.add(Rise.of(without, main.opening()));
    }
    Rise rise = rises.isEmpty() ? null : Rise.ofRuns(rises);
    if (!phases.isEmpty()) {
      rise = Rise.ofPhases(phases, main.window().perSecond(Counter.DELIVERED));
    }
    return new Figures(plan, rig, main, main.answers().withMistakesOf(earlier), rise, faults);
  }

  private static Map<String, List<Double>> percentiles(Map<String, List<Delay>> stages) {
    Map<String, List<Double>> millis = new LinkedHashMap<>();
    stages.forEach(
        (stage, delays) ->
            millis.put(
                stage,
                TimeTables.PERCENTILES.stream()
                    .map(percent -> Delay.percentileMillis(delays, percent))
                    .filter(Objects::nonNull)
                    .toList()));
    return millis;
  }

  private Trial trial(Workload workload) {
    return new Trial(rig, workload, plan.setup());
  }

  /** Adds the faults, the time series and news of progress. */
  private final class MainRun implements Trial.Observer {
    private final @Nullable NodeFaults faults;
    private final @Nullable Profiles profiles;
    private final DiskGauge disk = new DiskGauge(rig.debugger());
    private long openMicros;

    MainRun(@Nullable NodeFaults faults, @Nullable Profiles profiles) {
      this.profiles = profiles;
      this.faults = faults;
    }

    @Override
    public int periodSeconds() {
      return series == null ? QUIET_PERIOD_SECONDS : TimeSeries.PERIOD_SECONDS;
    }

    @Override
    public void windowOpened(Snapshot first) throws IOException {
      openMicros = first.service().micros();
      if (profiles != null) {
        profiles.mark();
      }
      if (faults != null) {
        faults.start();
      }
    }

    @Override
    public void secondPassed(int second) throws IOException {
      Pause pause = plan.pause();
      if (pause != null && (second == pause.fromSecond() || second == pause.untilSecond())) {
        Topology topology = new Topology(plan.workload().scale(), plan.workload().shape());
        int process = Watches.pausable(topology);
        boolean pausing = second == pause.fromSecond();
        rig.service(0).setPaused(process, pausing);
        log.accept((pausing ? "paused " : "woke ") + topology.name(process));
      }
    }

    @Override
    public void progressed(Window period, List<Delay> delays, int unreported) throws IOException {
      if (series != null) {
        series.add(openMicros, period, delays, unreported, disk.bytes());
      }
      log.accept(
          String.format(
              Locale.ROOT,
              "%.0f s: %,.0f messages/s, %,d plants found, %,d not yet",
              (period.to().service().micros() - openMicros) / 1e6,
              period.perSecond(Counter.DELIVERED),
              delays.size(),
              unreported));
    }

    @Override
    public void windowClosed() throws IOException, InterruptedException {
      if (profiles != null) {
        profiles.mark();
      }
      if (faults != null) {
        faults.stop();
      }
    }

    @Override
    public void liveEnded(Window window, Map<String, List<Delay>> delays, int unreported)
        throws IOException {
      if (profile != null && profiles != null) {
        double rate = window.perSecond(Counter.DELIVERED);
        profile.write(TimeTables.of(profiles.finish(), rate, percentiles(delays), unreported));
        profile.flush();
      }
    }
  }
}
