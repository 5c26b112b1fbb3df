package io.cutwatch.benchmarks.checker;

import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;

/**
 * Puts one file of {@link Questions} to one way, and checks every answer. Arguments: the directory,
 * {@code locks} or {@code all}, the way, and a limit in seconds of this thread's CPU.
 */
public final class Race {
  private final long limitNanos;
  private final long began = cpuNanos();
  private long readingNanos;
  private int shipments;
  private long asked;
  private long refused;

  private Race(long limitNanos) {
    this.limitNanos = limitNanos;
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    Path directory = Path.of(args[0]);
    Recording recording = Recording.read(directory);
    Histories histories = new Histories(directory, recording.processes());
    IntBuffer questions = Histories.map(directory.resolve(args[1])).asIntBuffer();
    long heapBefore = heapBytes();
    DiskPageFile scratch = new DiskPageFile(directory.resolve("scratch"));
    try {
      Race race = new Race(Long.parseLong(args[3]) * 1_000_000_000);
      try {
        Way way = way(args[2], histories, scratch);
        race.run(way, questions, recording.lengths().iterator());
        double messages = recording.messages();
        System.out.printf(
            "%.0f ns a message, %.0f reading, heap %d MiB, %d questions, %d no, %.0f messages%n",
            (cpuNanos() - race.began) / messages,
            race.readingNanos / messages,
            (heapBytes() - heapBefore) >> 20,
            race.asked,
            race.refused,
            messages);
        Reference.reachabilityFence(way);
      } catch (IllegalStateException | OutOfMemoryError e) {
        System.out.printf(
            "failed in shipment %d of %d: %s%n",
            race.shipments, recording.lengths().size(), e.getMessage());
      }
    } finally {
      scratch.close();
      Directories.deleteTree(directory.resolve("scratch"));
    }
  }

  private static Way way(String name, Histories histories, DiskPageFile scratch) {
    return switch (name) {
      case "product" -> new Product(histories, scratch, true);
      case "cone" -> new Product(histories, scratch, false);
      case "cut" -> new AdvancingCuts(new Receives(histories));
      case "replay" -> new ForwardReplay(new Receives(histories));
      case "search" -> new BackwardSearch(new Receives(histories));
      case "landmarks" -> new Landmarks(new Receives(histories));
      default -> throw new IllegalArgumentException("no such way: " + name);
    };
  }

  private void run(Way way, IntBuffer in, Iterator<int[]> lengths) {
    while (in.hasRemaining()) {
      switch (in.get()) {
        case Questions.SHIPMENT -> {
          shipments++;
          long before = checkLimit();
          way.read(lengths.next());
          readingNanos += cpuNanos() - before;
        }
        case Questions.FOLLOWS ->
            check(way.follows(in.get(), in.get(), in.get(), in.get(), in.get()), in.get());
        case Questions.EXPECT -> way.expect(in.get(), in.get());
        case Questions.ADD -> way.addToCut(in.get(), in.get());
        default -> check(way.cutFollows(in.get(), in.get()), in.get());
      }
    }
  }

  private void check(boolean answer, int expected) {
    if (answer != (expected == 1)) {
      throw new AssertionError("wrong answer to question " + asked);
    }
    refused += answer ? 0 : 1;
    if (++asked % 256 == 0) {
      checkLimit();
    }
  }

  private long checkLimit() {
    long now = cpuNanos();
    if (now - began > limitNanos) {
      throw new IllegalStateException("out of time");
    }
    return now;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
