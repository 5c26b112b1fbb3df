package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Indexer;
import io.cutwatch.checker.Post;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The indexers of a spread run, as one lane sees them. Copies lag, letters are late or lost, and
 * nodes pause, crash and lose their disks.
 */
final class Indexers implements Post {
  /** Enough for a lane to replace a dead line, and for a request to time out on a stale copy. */
  static final int STEPS_TO_MEND = 130;

  private static final long TICK_NANOS = 40_000_000;

  /** Turns a lane that waits for ever into a failure. */
  private static final int MAX_WAITS_IN_A_STEP = 1_000_000;

  private final Random random;
  private final Recording recording;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final List<String> names;
  private final Map<Long, Integer> confirmed = new LinkedHashMap<>();
  private final Queue<Letter> toLane = new ArrayDeque<>();
  private final double faultRate;
  private boolean calm;
  private long nowNanos;
  private int waits;

  Indexers(Random random, Recording recording) {
    this.random = random;
    this.recording = recording;
    names = IntStream.rangeClosed(0, random.nextInt(5)).mapToObj(i -> "n" + i).toList();
    names.forEach(name -> members.put(name, new Member(name)));
    faultRate = List.of(0.0, 0.001, 0.01).get(random.nextInt(3));
  }

  void grew(long history, int length) {
    confirmed.put(history, length);
  }

  /** Whether no copy lags. */
  boolean haveAllThatGrew() {
    return confirmed.entrySet().stream()
        .allMatch(
            history ->
                holders(history.getKey()).stream()
                    .map(holder -> members.get(holder).stored.get(history.getKey()))
                    .allMatch(history.getValue()::equals));
  }

  /** While it is calm nothing new goes wrong. */
  void calm(boolean wanted) {
    calm = wanted;
  }

  /** Lets time pass between two steps of the lane, and returns the time. */
  long tick() {
    waits = 0;
    pass(calm ? TICK_NANOS : 1 + random.nextLong(TICK_NANOS / 4));
    return nowNanos;
  }

  private void pass(long nanos) {
    nowNanos += nanos;
    members.values().forEach(Member::work);
  }

  private boolean goesWrong() {
    return !calm && random.nextDouble() < faultRate;
  }

  @Override
  public String self() {
    return nodes().get(0);
  }

  @Override
  public List<String> nodes() {
    return names;
  }

  @Override
  public List<String> holders(long history) {
    return IntStream.range(0, Math.min(3, names.size()))
        .mapToObj(rank -> names.get(Math.floorMod(history + rank, names.size())))
        .toList();
  }

  @Override
  public void send(String node, byte[] letter) {
    if (!goesWrong()) {
      members.get(node).inbox.add(letter);
    }
  }

  @Override
  public Letter receive(long waitNanos) {
    if (toLane.isEmpty() && waitNanos > 0) {
      assertThat(++waits).as("waits in one step").isLessThan(MAX_WAITS_IN_A_STEP);
      pass(waitNanos);
    }
    return toLane.poll();
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  private final class Member {
    final Queue<byte[]> inbox = new ArrayDeque<>();
    private final String name;
    private final Map<Long, Integer> stored = new HashMap<>();
    private CrashingPageFile scratch = new CrashingPageFile();
    private Indexer indexer;
    private byte[] checkpoint;
    private long pausedUntilNanos;

    Member(String name) {
      this.name = name;
      indexer = new Indexer(this::read, scratch, memoryBytes(), this::reply);
    }

    void work() {
      if (goesWrong()) {
        upset();
      }
      if (!calm && (nowNanos < pausedUntilNanos || random.nextInt(4) == 0)) {
        return;
      }
      confirmed.forEach(
          (history, length) -> {
            boolean news = stored.getOrDefault(history, 0) < length;
            if (news && holders(history).contains(name) && (calm || random.nextInt(3) > 0)) {
              store(history, length);
            }
          });
      while (!inbox.isEmpty()) {
        indexer.asked(0, inbox.remove());
      }
      indexer.step(nowNanos);
    }

    private void store(long history, int length) {
      stored.put(history, length);
      indexer.historyGrew(history, length, recording.history(history).aliveMicros(length));
    }

    private void upset() {
      int kind = random.nextInt(5);
      if (kind == 0) {
        pausedUntilNanos = nowNanos + random.nextLong(100 * TICK_NANOS);
      } else if (kind == 1) {
        stored.clear();
        checkpoint = null;
        restart();
      } else if (kind == 2) {
        restart();
      } else {
        checkpoint = indexer.snapshot().finishAndSync();
        indexer.checkpointStored();
      }
    }

    private void restart() {
      inbox.clear();
      if (checkpoint == null) {
        scratch = new CrashingPageFile();
        indexer = new Indexer(this::read, scratch, memoryBytes(), this::reply);
      } else {
        scratch.crash(random);
        indexer = Indexer.restore(checkpoint, this::read, scratch, memoryBytes(), this::reply);
      }
      new ArrayList<>(stored.keySet()).forEach(history -> store(history, stored.get(history)));
    }

    private long memoryBytes() {
      return random.nextBoolean() ? 1 << 16 : 1 << 22;
    }

    private void read(long history, long offset, byte[] into, int length) {
      assertThat(offset + length).as("bytes read").isLessThanOrEqualTo((long) stored.get(history));
      System.arraycopy(recording.history(history).bytes(), (int) offset, into, 0, length);
    }

    private void reply(long asker, byte[] letter) {
      if (!goesWrong()) {
        toLane.add(new Letter(name, letter));
      }
    }
  }
}
