package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checkpoints.DiskPageFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Times one checker on a {@link SimulateRun recorded run}, and checks its answers. Arguments: the
 * directory, and {@code live} (shipment by shipment) or {@code backlog} (all at once).
 */
public final class ReplayRun implements Findings {
  private static final long MEMORY_BYTES = 256 << 20;

  private final Recording recording;
  private final List<ByteBuffer> histories = new ArrayList<>();
  private final Long2LongHashMap places = new Long2LongHashMap(-1);
  private final List<String> found = new ArrayList<>();
  private int concluded;
  private long slowestShipmentNanos;

  private ReplayRun(Path directory) throws IOException, ClassNotFoundException {
    recording = Recording.read(directory);
    for (int process = 0; process < recording.processes(); process++) {
      try (FileChannel file = FileChannel.open(Recording.history(directory, process))) {
        places.put(recording.histories().get(process).id(), process);
        histories.add(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()));
      }
    }
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    Path directory = Path.of(args[0]);
    ReplayRun replay = new ReplayRun(directory);
    Path scratch = directory.resolve("scratch");
    long before = cpuNanos();
    try (DiskPageFile file = new DiskPageFile(scratch)) {
      Checker checker = new Checker(replay::read, file, MEMORY_BYTES, replay);
      replay.play(checker, args[1].equals("live"));
      replay.print(cpuNanos() - before, scratch.toFile().length());
      // Keeps the checker in the heap that was just measured.
      checker.watchNames();
    } finally {
      Files.deleteIfExists(scratch);
    }
  }

  private void read(long history, long offset, byte[] into, int length) {
    histories.get((int) places.get(history)).get((int) offset, into, 0, length);
  }

  private long lengthOf(long history) {
    return histories.get((int) places.get(history)).limit();
  }

  private void play(Checker checker, boolean live) {
    List<String> roster = recording.roster();
    checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    recording.watches().forEach((name, text) -> checker.addWatch(new WatchSpec(name, text, null)));
    List<int[]> shipments = recording.lengths();
    for (int i = live ? 0 : shipments.size() - 1; i < shipments.size(); i++) {
      for (int place = 0; place < shipments.get(i).length; place++) {
        checker.historyGrew(recording.histories().get(place).id(), shipments.get(i)[place], 0);
      }
      work(checker, i * recording.shipmentMicros() * 1000);
    }
    List<RunFacts.Listed> listed =
        recording.histories().stream()
            .map(h -> new RunFacts.Listed(h.id(), h.process(), lengthOf(h.id()), 0))
            .toList();
    checker.factsChanged(new RunFacts(2, roster, true, List.of(), listed, List.of()));
    work(checker, shipments.size() * recording.shipmentMicros() * 1000);
    boolean right =
        found.stream().sorted().toList().equals(recording.expected().stream().sorted().toList());
    if (!right || concluded != recording.watches().size()) {
      throw new AssertionError(
          "wrong answers: " + found.size() + " found, " + concluded + " ended");
    }
  }

  private void work(Checker checker, long nowNanos) {
    long began = System.nanoTime();
    while (checker.step(nowNanos + System.nanoTime() - began)) {
      Thread.onSpinWait();
    }
    slowestShipmentNanos = Math.max(slowestShipmentNanos, System.nanoTime() - began);
  }

  private void print(long cpuNanos, long scratchBytes) {
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    double seconds = recording.lengths().size() * recording.shipmentMicros() / 1e6;
    System.out.printf(
        "%d messages, %d right detections: %.2f s of CPU, %.1f times live,"
            + " slowest shipment %d ms, heap %d MiB, scratch %d MiB%n",
        recording.messages(),
        found.size(),
        cpuNanos / 1e9,
        seconds / (cpuNanos / 1e9),
        slowestShipmentNanos / 1_000_000,
        heap >> 20,
        scratchBytes >> 20);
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
