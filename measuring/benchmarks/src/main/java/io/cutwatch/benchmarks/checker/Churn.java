package io.cutwatch.benchmarks.checker;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Forgetting;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.MemoryBase;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.retention.Retainer;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plays days of a {@link JobFleet} through one checker, at full speed, with the bases, trims and
 * fresh starts of a node under a retention of a minute. It prints what each period cost, and fails
 * unless it finds just the plants and ends with no gap.
 *
 * <p>Arguments: the minutes of a period; periods; jobs a second.
 */
public final class Churn implements Findings {
  private static final String WATCH = "clash";
  private static final int RETAIN_SECONDS = 60;
  private static final int BASES_KEPT = 3;
  private static final long MEMORY_BYTES = 128 << 20;

  private final JobFleet fleet;
  private final Path directory = Files.createTempDirectory("cutwatch-churn");
  private final Deque<MemoryBase> bases = new ArrayDeque<>(List.of(MemoryBase.START));
  private final BitSet found = new BitSet();
  private RunFacts facts = RunFacts.NONE;
  private DiskPageFile file;
  private @Nullable Checker checker;
  private @Nullable Conclusion conclusion;
  private Costs costs = new Costs();
  private long nowNanos;

  /** Of one period. Sizes are the greatest. */
  private static final class Costs {
    long effort;
    long checkingNanos;
    long surveyingNanos;
    long makingNanos;
    long startingNanos;
    long heapBytes;
    long diskBytes;
    long baseBytes;
    long writtenBytes;
    int histories;
  }

  private Churn(int jobsPerSecond) throws IOException {
    fleet = new JobFleet(jobsPerSecond);
    file = new DiskPageFile(directory.resolve("pages"));
    open();
  }

  public static void main(String[] args) throws IOException {
    var run = new Churn(Integer.parseInt(args[2]));
    long periodSeconds = 60 * Long.parseLong(args[0]);
    System.out.println(
        "hours; jobs; for each job: effort, us to check, survey, make bases, start afresh;"
            + " most: histories, MiB of heap, of scratch, of bases; bytes of bases written a job");
    try {
      for (long second = 1; second <= periodSeconds * Long.parseLong(args[1]); second++) {
        run.playASecond();
        if (second % (RETAIN_SECONDS / 2) == 0) {
          run.trim();
        }
        if (run.checker().isOutdated()) {
          run.startAfresh();
        }
        if (second % periodSeconds == 0) {
          run.print(second / 3_600.0, periodSeconds * Long.parseLong(args[2]));
        }
      }
      run.finish();
    } finally {
      Directories.deleteTree(run.directory);
    }
  }

  private Checker checker() {
    return requireNonNull(checker);
  }

  private void open() {
    checker = Checker.at(kept(), new Checker.Resources(fleet::read, file, MEMORY_BYTES), this);
    checker().factsChanged(facts);
    checker().addWatch(new WatchSpec(WATCH, "lock[$k]@$a AND lock[$k]@$b", null));
    fleet.lengths().forEach((id, length) -> checker().historyGrew(id, length, 0));
  }

  private KeptBases kept() {
    return new KeptBases(bases.getFirst().base(), bases.getLast().base());
  }

  private void playASecond() {
    fleet.playASecond().forEach((id, length) -> checker().historyGrew(id, length, 0));
    nowNanos += 1_000_000_000;
    costs.checkingNanos += catchUp();
  }

  /** Returns the CPU time that this took. */
  private long catchUp() {
    long began = cpuNanos();
    costs.effort -= checker().effort();
    for (boolean more = true; more; ) {
      more = checker().step(nowNanos);
    }
    costs.effort += checker().effort();
    return cpuNanos() - began;
  }

  private void trim() throws IOException {
    long began = cpuNanos();
    costs.effort -= checker().effort();
    NeedsSurvey survey =
        checker()
            .survey(
                Long.MAX_VALUE,
                1_000_000L * RETAIN_SECONDS,
                Retainer.Endings.USUAL.leastForgotten());
    Needs needs = survey.step();
    for (; needs == null; needs = survey.step()) {
      checker().step(nowNanos);
    }
    costs.effort += checker().effort();
    long surveyed = cpuNanos();
    MemoryBase parent = bases.getLast();
    var maker = new BaseMaker(parent.base(), fleet::read, fleet.lengths(), facts, List.of(needs));
    maker.forget(needs.forgettable());
    bases.add(parent.next(maker, Map.of(WATCH, 0L), Forgetting.after(1_000L * RETAIN_SECONDS)));
    if (bases.size() > BASES_KEPT) {
      bases.remove();
    }
    checker().rebase(kept());
    costs.surveyingNanos += surveyed - began;
    costs.makingNanos += cpuNanos() - surveyed;
    costs.writtenBytes += bases.getLast().ownBytes();
    costs.baseBytes = Math.max(costs.baseBytes, MemoryBase.bytesOf(bases));
  }

  /** The old checker is at its largest now, so this weighs it. */
  private void startAfresh() throws IOException {
    costs.histories = Math.max(costs.histories, checker().histories());
    checker().snapshot().finishAndSync();
    costs.diskBytes =
        Math.max(costs.diskBytes, file.lengths().values().stream().mapToLong(n -> n).sum());
    long heapBytes = heapBytes();
    checker = null;
    costs.heapBytes = Math.max(costs.heapBytes, heapBytes - heapBytes());
    file.close();
    Directories.deleteTree(directory);
    file = new DiskPageFile(Files.createDirectories(directory).resolve("pages"));
    fleet.forget(kept().oldest().forgotten()::has);
    long began = cpuNanos();
    open();
    catchUp();
    costs.startingNanos += cpuNanos() - began;
  }

  private void print(double hours, long jobsInPeriod) {
    double jobs = (double) jobsInPeriod;
    System.out.printf(
        "%.1f; %,d; %.0f, %.0f, %.0f, %.0f, %.0f; %,d, %.1f, %.1f, %.1f; %.0f%n",
        hours,
        fleet.jobsStarted(),
        costs.effort / jobs,
        costs.checkingNanos / 1e3 / jobs,
        costs.surveyingNanos / 1e3 / jobs,
        costs.makingNanos / 1e3 / jobs,
        costs.startingNanos / 1e3 / jobs,
        costs.histories,
        costs.heapBytes / 0x1p20,
        costs.diskBytes / 0x1p20,
        costs.baseBytes / 0x1p20,
        costs.writtenBytes / jobs);
    costs = new Costs();
  }

  private void finish() {
    facts = fleet.finish();
    fleet.lengths().forEach((id, length) -> checker().historyGrew(id, length, 0));
    checker().factsChanged(facts);
    for (int second = 0; second < RETAIN_SECONDS && conclusion == null; second++) {
      nowNanos += 1_000_000_000;
      catchUp();
    }
    if (conclusion == null
        || !conclusion.gaps().isEmpty()
        || conclusion.terms().get(0).held() != fleet.holds()
        || found.cardinality() != fleet.plants()) {
      throw new AssertionError(
          "%d plants of %d, %d holds, and %s"
              .formatted(found.cardinality(), fleet.plants(), fleet.holds(), conclusion));
    }
    System.out.printf(
        "All %,d plants and nothing else, the right counts and no gap%n", fleet.plants());
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    int plant = JobFleet.plantOf(requireNonNull(detection.bindings().get("k")));
    if (plant < 0) {
      throw new AssertionError("a false alarm: " + detection);
    }
    found.set(plant);
  }

  @Override
  public void concluded(Conclusion reached) {
    conclusion = reached;
  }
}
