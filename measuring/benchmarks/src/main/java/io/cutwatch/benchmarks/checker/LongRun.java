package io.cutwatch.benchmarks.checker;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Forgetting;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.MemoryBase;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.checker.scratch.Snapshot;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Plays a recorded run over and over through one checker, on one thread at full speed, with the
 * snapshots and bases that a node would make. It prints what each period cost. Times are the
 * thread's CPU time, so they leave out the collector and the waits for the disk.
 *
 * <p>Arguments: the directory; the minutes of a period; periods; the retention in minutes, or 0;
 * {@code same} or {@code fresh} keys in each lap; memory in MiB.
 */
public final class LongRun implements Findings {
  private static final long SNAPSHOT_MICROS = 30_000_000;
  private static final int BASES_KEPT = 3;

  /** So many of the recording's shipments come in one page, as for a racer that trails. */
  private static final int SHIPMENTS_AT_ONCE = 4;

  private final Recording recording;
  private final boolean freshKeys;
  private final long memoryBytes;
  private final Path directory = Files.createTempDirectory("cutwatch-long-run");
  private final Map<Long, LoopedHistory> histories = new LinkedHashMap<>();
  private final RunFacts facts;
  private final Set<List<String>> committed = new HashSet<>();
  private final Histogram stepMicros = new Histogram(2);
  private final Histogram saveMicros = new Histogram(2);
  private final Histogram surveyMicros = new Histogram(2);

  /** As on a node: one for each half of the retention, and the one that history is trimmed to. */
  private final Deque<MemoryBase> bases = new ArrayDeque<>(List.of(MemoryBase.START));

  private final DiskPageFile file;
  private final Checker checker;
  private @Nullable Snapshot snapshot;
  private long shipments;
  private long nowNanos;
  private long checkingNanos;
  private long savingNanos;
  private long trimmingNanos;
  private long stateBytes;
  private long baseBytesWritten;
  private long mostDiskBytes;

  private LongRun(Path recorded, boolean freshKeys, long memoryBytes)
      throws IOException, ClassNotFoundException {
    this.freshKeys = freshKeys;
    this.memoryBytes = memoryBytes;
    recording = Recording.read(recorded);
    Map<String, Long> standIns = new HashMap<>();
    for (int next = 0; next < recording.processes(); next++) {
      int place = next;
      long id = recording.histories().get(place).id();
      byte[] bytes = Files.readAllBytes(Recording.history(recorded, place));
      int[] lengths =
          recording.lengths().stream()
              .mapToInt(all -> place < all.length ? all[place] : 0)
              .toArray();
      histories.put(id, new LoopedHistory(id, bytes, lengths, freshKeys, standIns));
    }
    LoopedHistory.closeLaps(List.copyOf(histories.values()));
    facts = new RunFacts(1, recording.roster(), false, List.of(), List.of(), List.of());
    file = new DiskPageFile(directory.resolve("0"));
    checker = open();
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    var run = new LongRun(Path.of(args[0]), args[4].equals("fresh"), Long.parseLong(args[5]) << 20);
    long perMinute = 60_000_000 / run.recording.shipmentMicros();
    long period = Long.parseLong(args[1]) * perMinute;
    long betweenBases = Long.parseLong(args[3]) * perMinute / 2;
    System.out.println(
        "minutes; ns a message: checking, saving, trimming; ms: step p99.9, step max, save max, survey max;"
            + " heap MiB; scratch MiB; state KiB; bases written MiB, kept MiB; detections");
    try {
      while (run.shipments < period * Long.parseLong(args[2])) {
        run.ship();
        if (betweenBases > 0 && run.hasJustPassed(betweenBases)) {
          run.trim(Forgetting.after(60_000 * Long.parseLong(args[3])));
        }
        if (run.hasJustPassed(period)) {
          run.print(run.shipments / perMinute, period);
        }
      }
      run.checkAnswers();
    } finally {
      Directories.deleteTree(run.directory);
    }
  }

  /** Whether the last page completed a multiple of so many shipments. */
  private boolean hasJustPassed(long interval) {
    return shipments % interval < SHIPMENTS_AT_ONCE;
  }

  private Checker open() {
    var opened = Checker.at(Base.START, new Checker.Resources(this::read, file, memoryBytes), this);
    opened.factsChanged(facts);
    recording.watches().forEach((name, text) -> opened.addWatch(new WatchSpec(name, text, null)));
    histories.forEach((id, history) -> opened.historyGrew(id, history.length(shipments), 0));
    return opened;
  }

  private void read(long id, long offset, byte[] into, int length) {
    if (offset < bases.getFirst().base().cutoff(id).offset()) {
      throw new AssertionError("a read of trimmed history");
    }
    requireNonNull(histories.get(id)).read(offset, into, 0, length);
  }

  private void ship() {
    checker.offer(nextPage());
    nowNanos += 1_000L * SHIPMENTS_AT_ONCE * recording.shipmentMicros();
    long began = cpuNanos();
    for (boolean more = true; more; ) {
      more = checker.step(nowNanos);
      long ended = cpuNanos();
      stepMicros.recordValue((ended - began) / 1_000);
      checkingNanos += ended - began;
      began = ended;
    }
    if (snapshot != null || hasJustPassed(SNAPSHOT_MICROS / recording.shipmentMicros())) {
      saveSome();
      saveMicros.recordValue((cpuNanos() - began) / 1_000);
      savingNanos += cpuNanos() - began;
    }
  }

  private Pieces nextPage() {
    int size = histories.size();
    long[] ids = new long[size];
    long[] offsets = new long[size];
    int[] starts = new int[size + 1];
    int[] lengths = new int[size];
    int count = 0;
    for (LoopedHistory history : histories.values()) {
      ids[count] = history.id;
      offsets[count] = history.length(shipments);
      lengths[count] = (int) (history.length(shipments + SHIPMENTS_AT_ONCE) - offsets[count]);
      starts[count + 1] = starts[count] + lengths[count];
      count += lengths[count] > 0 ? 1 : 0;
    }
    byte[] bytes = new byte[starts[count]];
    for (int i = 0; i < count; i++) {
      requireNonNull(histories.get(ids[i])).read(offsets[i], bytes, starts[i], lengths[i]);
    }
    shipments += SHIPMENTS_AT_ONCE;
    return new Pieces(count, ids, offsets, starts, lengths, new long[count], bytes);
  }

  private void saveSome() {
    if (snapshot == null) {
      snapshot = checker.snapshot();
    } else if (!snapshot.writeSome()) {
      stateBytes = snapshot.finish().length;
      checker.releaseOlderSnapshots();
      snapshot = null;
    }
  }

  /**
   * All that a node does on other threads for a base, and the survey and the change of bases, which
   * are pauses.
   */
  private void trim(Forgetting forgetting) throws IOException {
    long began = cpuNanos();
    NeedsSurvey survey = checker.survey(Long.MAX_VALUE);
    Needs needs = null;
    while (needs == null) {
      long before = cpuNanos();
      needs = survey.step();
      surveyMicros.recordValue((cpuNanos() - before) / 1_000);
      checker.step(nowNanos);
    }
    Map<Long, Long> lengths = new HashMap<>();
    histories.forEach((id, history) -> lengths.put(id, history.length(shipments)));
    Map<String, Long> ids = new HashMap<>();
    recording.watches().keySet().forEach(name -> ids.put(name, 0L));
    MemoryBase parent = bases.getLast();
    bases.add(
        parent.next(
            new BaseMaker(parent.base(), this::read, lengths, facts, List.of(needs)),
            ids,
            forgetting));
    baseBytesWritten += bases.getLast().ownBytes();
    if (bases.size() > BASES_KEPT) {
      bases.remove();
    }
    measureDisk();
    long before = cpuNanos();
    checker.rebase(new KeptBases(bases.getFirst().base(), bases.getLast().base()));
    surveyMicros.recordValue((cpuNanos() - before) / 1_000);
    trimmingNanos += cpuNanos() - began;
  }

  private void measureDisk() {
    long bytes = file.lengths().values().stream().mapToLong(Long::longValue).sum();
    mostDiskBytes = Math.max(mostDiskBytes, bytes);
  }

  private void print(long minutes, long period) {
    measureDisk();
    long baseBytes = MemoryBase.bytesOf(bases);
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    double messages = (double) recording.messages() * period / recording.lengths().size();
    System.out.printf(
        "%d; %.1f, %.1f, %.1f; %.1f, %.1f, %.1f, %.1f; %d; %d; %d; %d, %d; %d%n",
        minutes,
        checkingNanos / messages,
        savingNanos / messages,
        trimmingNanos / messages,
        stepMicros.getValueAtPercentile(99.9) / 1e3,
        stepMicros.getMaxValue() / 1e3,
        saveMicros.getMaxValue() / 1e3,
        surveyMicros.getMaxValue() / 1e3,
        (heap - baseBytes) >> 20,
        mostDiskBytes >> 20,
        stateBytes >> 10,
        baseBytesWritten >> 20,
        baseBytes >> 20,
        committed.size());
    checkingNanos = savingNanos = trimmingNanos = baseBytesWritten = mostDiskBytes = 0;
    stepMicros.reset();
    saveMicros.reset();
    surveyMicros.reset();
  }

  /** With the same keys, later laps repeat the instances of the first. */
  private void checkAnswers() {
    if (!freshKeys && committed.size() != recording.expected().size()) {
      throw new AssertionError(
          "%d detections, not %d".formatted(committed.size(), recording.expected().size()));
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return committed.contains(List.of(watch, instance));
  }

  @Override
  public void detected(Detection detection) {
    String answer = Recording.answer(detection, recording.simulated());
    if (committed.add(List.of(detection.watch(), detection.instance()))
        && !freshKeys
        && !recording.expected().contains(answer)) {
      throw new AssertionError("a wrong answer: " + answer);
    }
  }

  @Override
  public void concluded(Conclusion conclusion) {
    throw new AssertionError("the run is not finished");
  }
}
