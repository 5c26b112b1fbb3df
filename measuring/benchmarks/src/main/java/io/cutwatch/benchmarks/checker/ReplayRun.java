package io.cutwatch.benchmarks.checker;

import com.sun.management.ThreadMXBean;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.checking.StageTimes;
import io.cutwatch.node.checking.ThreadedRunner;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Long2LongHashMap;

/**
 * Times one checker on a recorded run, and checks its answers. Arguments: the directory; the {@link
 * Pace}; threads; memory in MiB, or {@code node} for what a node would grant; and a pattern for the
 * names of the watches to check.
 */
public final class ReplayRun implements Findings {
  /** Shippers tick together, so the pages of a tick come within about this time. */
  private static final double SPREAD_MICROS = 10_000;

  private static final long TICK_MICROS = 50_000;

  private final Recording recording;
  private final Pattern watches;
  private final List<ByteBuffer> histories = new ArrayList<>();
  private final Long2LongHashMap places = new Long2LongHashMap(-1);
  private final List<String> found = new ArrayList<>();
  private final Histogram tickMicros = new Histogram(2);
  private int concluded;
  private long stepNanos;

  private final StageTimes stages = new StageTimes();

  /** The CPU time that making the pages took, which is no part of checking. */
  private long pagingNanos;

  private final long threadNanosBefore;

  private ReplayRun(Path directory, Pattern watches) throws IOException, ClassNotFoundException {
    this.watches = watches;
    recording = Recording.read(directory);
    for (int place = 0; place < recording.processes(); place++) {
      try (FileChannel file = FileChannel.open(Recording.history(directory, place))) {
        places.put(recording.histories().get(place).id(), place);
        histories.add(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()).load());
      }
    }
    threadNanosBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    ReplayRun replay = new ReplayRun(Path.of(args[0]), Pattern.compile(args[4]));
    var pool = Executors.newCachedThreadPool(Daemons.named("tasks"));
    Pace pace = Pace.named(args[1], replay.recording);
    Urgency urgency = pace.hosts() > 0 && pace.outage() == null ? Urgency.LEADING : Urgency.BEHIND;
    var runner = new ThreadedRunner(pool, Integer.parseInt(args[2]), () -> urgency, replay.stages);
    long memoryBytes = args[3].equals("node") ? replay.nodesGrant() : Long.parseLong(args[3]) << 20;
    Path scratch = Files.createTempDirectory("cutwatch-replay");
    long before = cpuNanos();
    try (DiskPageFile file = new DiskPageFile(scratch)) {
      var resources = new Checker.Resources(replay::read, file, memoryBytes, runner);
      Checker checker = Checker.at(Base.START, resources, replay);
      replay.play(checker, pace);
      replay.print(
          checker,
          cpuNanos() - before - replay.pagingNanos,
          file.lengths().values().stream().mapToLong(Long::longValue).sum());
      replay.recording.check(replay.watches, replay.found, replay.concluded);
    } finally {
      Directories.deleteTree(scratch);
    }
  }

  /** As a node's {@code CacheWeight} and {@code MemoryAccount} give a run that is alone there. */
  private long nodesGrant() {
    long micros = recording.lengths().size() * recording.shipmentMicros();
    long busy = Math.min(recording.processes(), recording.messages() * 1_000_000 / micros / 3_000);
    long weight = Math.max(600, Math.max(busy, recording.processes() / 4));
    return Math.min(Runtime.getRuntime().maxMemory() / 2, weight * (640 << 10));
  }

  private ByteBuffer bytesOf(long history) {
    return histories.get((int) places.get(history));
  }

  private void read(long history, long offset, byte[] into, int length) {
    bytesOf(history).get((int) offset, into, 0, length);
  }

  private void play(Checker checker, Pace pace) {
    List<String> roster = recording.roster();
    checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    Runnable addWatches = () -> recording.watchesNamed(watches).forEach(checker::addWatch);
    if (!pace.watchesAfterwards()) {
      addWatches.run();
    }
    if (pace.outage() == null) {
      playTickByTick(checker, pace);
    } else {
      playByTheClock(checker, pace.outage());
    }
    int end = recording.lengths().size();
    Runnable tellAll =
        () -> places.forEachLong((id, place) -> checker.historyGrew(id, bytesOf(id).limit(), 0));
    work(checker, tellAll, end);
    work(checker, addWatches, end);
    List<RunFacts.Listed> listed =
        recording.histories().stream()
            .map(h -> new RunFacts.Listed(h.id(), h.process(), bytesOf(h.id()).limit(), 0))
            .toList();
    var finished = new RunFacts(2, roster, true, List.of(), listed, List.of());
    work(checker, () -> checker.factsChanged(finished), end + 1);
  }

  private void playTickByTick(Checker checker, Pace pace) {
    int oneLateIn = pace.oneLateIn();
    List<int[]> shipments = oneLateIn == 0 ? recording.lengths() : withLateHost(oneLateIn);
    int stride = pace.shipmentsPerTick();
    for (int i = stride - 1; i < shipments.size(); i += stride) {
      int[] before = i < stride ? new int[0] : shipments.get(i - stride);
      if (oneLateIn > 0 && i == 3 * shipments.size() / 4) {
        before = recording.lengths().get(i - 1);
        System.out.printf(
            "The late host returns after %d detections and %.1f s of checking%n",
            found.size(), stepNanos / 1e9);
        for (int place = 0; place < before.length; place += oneLateIn) {
          checker.historyGrew(recording.histories().get(place).id(), before[place], 0);
        }
      }
      playTick(checker, pace, before, shipments.get(i), i);
    }
  }

  /** Only the time in which the checker would be idle is skipped. */
  private void playByTheClock(Checker checker, Outage outage) {
    long endMicros = (recording.lengths().size() - 1) * recording.shipmentMicros();
    int[] shipped = new int[recording.processes()];
    long tickMicros = 0;
    long levelMicros = -1;
    for (long micros = 0; micros < endMicros; ) {
      if (micros >= tickMicros) {
        int[] lengths = outage.lengthsAt(micros);
        checker.offer(page(shipped, lengths, 0, 1));
        shipped = lengths;
        tickMicros += TICK_MICROS * (1 + (micros - tickMicros) / TICK_MICROS);
      }
      long began = System.nanoTime();
      boolean more = checker.step(1000 * micros);
      long nanos = System.nanoTime() - began;
      stepNanos += nanos;
      micros = Math.max(micros + nanos / 1000, more ? 0 : Math.min(tickMicros, micros + 10_000));
      if (!more && levelMicros < 0 && micros > outage.endMicros() && !checker.hasLateHistory()) {
        levelMicros = micros - outage.endMicros();
      }
    }
    System.out.println(
        levelMicros < 0
            ? "Never level after the outage"
            : "Level %.1f s after the outage".formatted(levelMicros / 1e6));
  }

  private void playTick(Checker checker, Pace pace, int[] before, int[] after, int shipment) {
    long nanosBefore = stepNanos;
    double spread = Math.min(1, SPREAD_MICROS / recording.shipmentMicros());
    for (int batch = 0; batch < pace.batches(); batch++) {
      List<Pieces> pages = new ArrayList<>();
      for (int host = batch; host < pace.hosts(); host += pace.batches()) {
        pages.add(page(before, after, host, pace.hosts()));
      }
      work(
          checker, () -> pages.forEach(checker::offer), shipment + spread * batch / pace.batches());
    }
    // The first half has the compiler's work in it.
    if (2 * shipment > recording.lengths().size()) {
      tickMicros.recordValue((stepNanos - nanosBefore) / 1000);
    }
  }

  private List<int[]> withLateHost(int oneLateIn) {
    List<int[]> shipments = new ArrayList<>(recording.lengths());
    int[] last = shipments.get(shipments.size() / 4);
    for (int i = shipments.size() / 4; i < 3 * shipments.size() / 4; i++) {
      int[] lengths = shipments.get(i).clone();
      for (int place = 0; place < lengths.length; place += oneLateIn) {
        lengths[place] = place < last.length ? last[place] : 0;
      }
      shipments.set(i, lengths);
    }
    return shipments;
  }

  private Pieces page(int[] before, int[] after, int host, int hosts) {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    int[] from = before.length == after.length ? before : Arrays.copyOf(before, after.length);
    int first = after.length * host / hosts;
    int end = after.length * (host + 1) / hosts;
    long[] ids = new long[end - first];
    long[] offsets = new long[end - first];
    int[] starts = new int[end - first];
    int[] lengths = new int[end - first];
    byte[] bytes = new byte[IntStream.range(first, end).map(i -> after[i] - from[i]).sum()];
    int count = 0;
    for (int place = first, start = 0; place < end; place++) {
      if (after[place] > from[place]) {
        ids[count] = recording.histories().get(place).id();
        offsets[count] = from[place];
        starts[count] = start;
        lengths[count] = after[place] - from[place];
        histories.get(place).get(from[place], bytes, start, lengths[count]);
        start += lengths[count++];
      }
    }
    pagingNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    return new Pieces(count, ids, offsets, starts, lengths, new long[count], bytes);
  }

  private void work(Checker checker, Runnable input, double shipment) {
    long nowNanos = (long) (shipment * recording.shipmentMicros() * 1000);
    long began = System.nanoTime();
    input.run();
    while (checker.step(nowNanos + System.nanoTime() - began)) {
      Thread.onSpinWait();
    }
    stepNanos += System.nanoTime() - began;
  }

  private void print(Checker checker, long cpuNanos, long scratchBytes) {
    long collectorMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    double messages = recording.messages();
    System.out.printf(
        "%.1fM messages, %d detections: %.0f ns of CPU and %.0f ns elapsed a message, effort %.1f;"
            + " a tick takes %.2f ms, p99 %.1f, at most %.0f; %d MB read again;"
            + " heap %d MiB, scratch %d MiB%n",
        messages / 1e6,
        found.size(),
        cpuNanos / messages,
        stepNanos / messages,
        checker.effort() / messages,
        tickMicros.getMean() / 1e3,
        tickMicros.getValueAtPercentile(99) / 1e3,
        tickMicros.getMaxValue() / 1e3,
        checker.bytesReadAgain() / 1_000_000,
        heap >> 20,
        scratchBytes >> 20);
    System.out.println("ns elapsed a message: " + stages.describe(stepNanos, messages));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    System.out.printf(
        "the checker's own thread: %.0f ns of CPU and %.0f bytes a message, %.0f ns paused for the"
            + " collector; %d turns%n",
        (thread.getCurrentThreadCpuTime() - threadNanosBefore - pagingNanos) / messages,
        thread.getCurrentThreadAllocatedBytes() / messages,
        collectorMillis * 1e6 / messages,
        checker.turnsTaken());
  }

  /** Of the whole JVM, so that the collector and the compiler count. */
  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    found.add(Recording.answer(detection, recording.simulated()));
  }

  @Override
  public void concluded(Conclusion conclusion) {
    concluded += conclusion.gaps().isEmpty() ? 1 : 0;
  }
}
