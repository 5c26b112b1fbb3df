package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.StallingSpool;
import io.cutwatch.probe.spool.StallingSpool.Point;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls that take no lock, as they do once a thread has had to sleep for it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RacingTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false", "4, false"})
  void aSpoolGetsTheSameRecordsAsMemoryWhetherOrNotCallsRace(int seed, boolean race)
      throws IOException {
    ScriptedProbe locking = ScriptedProbe.open(Shipment.RUN, "a", 1, DIRECT);
    List<Long> expectedTimes = play(locking.probe(), seed);
    ProbeBuilder builder = Shipment.probe(root, "a", DIRECT);
    List<Long> times = play(race ? racing(builder) : builder.open(), seed);

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().records).isEqualTo(DecodedHistory.of(locking).records);
      assertThat(times).isEqualTo(expectedTimes);
    }
  }

  /** The others go round every slot, and change the stalled call's key again and again. */
  @ParameterizedTest
  @EnumSource
  void aStalledCallHoldsUpNobodyAndHarmsNothingWhenItWakes(Point point) throws Exception {
    StallingSpool spool = new StallingSpool(new Spool(root).run(Shipment.RUN), "a");
    try (Probe probe = spool.probe;
        Shipment shipment = new Shipment(root, "a")) {
      KeyedFlag lock = probe.keyedFlag("lock");
      spool.stall(point, () -> lock.set(7, true, "stalled"));
      for (int round = 0; round < 60_000; round++) {
        lock.set(7, false);
        lock.set(7, true);
        if (round % 100 == 0 && round < 5000) {
          shipment.ship(Integer.MAX_VALUE); // Frees the stalled call's slot.
        }
        if (round == 8000) {
          lock.set(7, false);
          spool.wake();
        }
      }
      lock.set(7, false);

      DecodedHistory history = shipment.shipAll();
      assertThat(history.count("note stalled")).isOne();
      assertThat(history.count("raise")).isEqualTo(60_001);
      assertNoRepeats(history);
      assertThat(timeOf(probe.stamp())).isEqualTo(history.time);
    }
  }

  @Test
  void aCloseKeepsTheSpoolFromASuccessorUntilAStalledCopyIsDone() throws Exception {
    StallingSpool spool = new StallingSpool(new Spool(root).run(Shipment.RUN), "a");
    Flag flag = spool.probe.flag("x");
    spool.stall(Point.ABOUT_TO_COPY, () -> flag.set(true));
    Thread closing = new Thread(spool.probe::close);
    closing.start();

    Shipment.await(() -> closing.getState() == Thread.State.TIMED_WAITING);
    spool.wake();
    closing.join();

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().last(2)).containsExactly("raise x", "closed");
    }
  }

  @Test
  void aClosedProbeNeitherShowsNorTouchesItsSuccessorsClock() throws IOException {
    Probe first = racing(Shipment.probe(root, "a", DIRECT));
    first.flag("x").set(true);
    first.close();
    try (Probe second = Shipment.probe(root, "a", DIRECT).open()) {
      second.flag("y").set(true);
      assertThat(timeOf(first.stamp())).isOne();
      first.flag("z").set(true);
      first.accept(second.stamp());
      assertThat(first.stamp()).hasSize(1);
    }

    try (Probe third = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a")) {
      assertThat(timeOf(third.stamp())).isEqualTo(shipment.shipAll().time).isEqualTo(7);
      assertThat(shipment.shipAll().last(7))
          .containsExactly("raise y", "gap", "skip", "closed", "restart", "damage", "resume");
    }
  }

  @Test
  void threadsShareOneOrderAndEachStampFollowsItsThreadsCalls() throws Exception {
    int rounds = 8000;
    try (Probe probe = racing(Shipment.probe(root, "a", DIRECT));
        Shipment shipment = new Shipment(root, "a")) {
      List<CompletableFuture<Void>> work =
          IntStream.range(0, 16)
              .mapToObj(
                  thread ->
                      CompletableFuture.runAsync(
                          () -> exchange(probe, thread, rounds), task -> new Thread(task).start()))
              .toList();
      Random random = new Random(3);
      while (!work.stream().allMatch(CompletableFuture::isDone)) {
        shipment.ship(random.nextInt(40_000));
        Thread.sleep(random.nextInt(3));
      }
      work.forEach(CompletableFuture::join);

      DecodedHistory history = shipment.shipAll();
      assertNoRepeats(history);
      assertThat(history.count("raise own")).isEqualTo(16L * rounds);
      assertThat(history.count("lower own")).isEqualTo(16L * rounds);
      assertThat(history.count("heard")).isEqualTo(16L * rounds);
      assertThat(timeOf(probe.stamp())).isEqualTo(history.time);
    }
  }

  @Test
  void theKeysThatAreTrueAreRaisedAgainAfterAGap() throws Exception {
    try (Probe probe = racing(Shipment.probe(root, "a", DIRECT).spoolLimit(20_000));
        Shipment shipment = new Shipment(root, "a")) {
      KeyedFlag lock = probe.keyedFlag("lock");
      lock.set("early", true);
      for (int key = 0; key < 20_000; key++) {
        lock.set(key + 1, true);
        lock.set(key, false);
      }

      Shipment.await(() -> shipment.shipAll().count("resume") == 1);
      lock.set("late", true);
      DecodedHistory history = shipment.shipAll();
      assertThat(history.trueFlags).containsOnly("lock[early]", "lock[20000]", "lock[late]");
      assertThat(timeOf(probe.stamp())).isEqualTo(history.time);
    }
  }

  @Test
  void callsAllocateNothing() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (Probe a = racing(Shipment.probe(root, "a", DIRECT));
        Probe b = racing(Shipment.probe(root, "b", DIRECT))) {
      Flag flag = a.flag("flag");
      KeyedFlag keyed = b.keyedFlag("keyed");
      ByteBuffer buffer = ByteBuffer.allocate(a.maxStampBytes());
      long before = 0;
      for (int i = 0; i < 4000; i++) {
        if (i == 1000) {
          before = threads.getCurrentThreadAllocatedBytes();
        }
        flag.set(i % 2 == 0, "note");
        a.stamp(buffer.clear());
        b.accept(buffer.flip());
        keyed.set("key", i % 2 == 0);
      }

      // Less than one object a round: the JVM itself makes a few as it compiles.
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(3000 * 4);
    }
  }

  static Probe racing(ProbeBuilder builder) {
    RecordingProbe probe = (RecordingProbe) builder.open();
    probe.startRacing();
    return probe;
  }

  /** Makes calls of every kind, closes the probe, and returns the times that its stamps showed. */
  private static List<Long> play(Probe probe, int seed) {
    Random random = new Random(seed);
    List<Probe> peers = IntStream.range(2, 12).mapToObj(RacingTest::peer).toList();
    List<byte[]> stamps = new ArrayList<>(List.of(probe.stamp()));
    List<Long> times = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      String name = "f" + random.nextInt(3);
      String note = random.nextInt(20) == 0 ? "n".repeat(random.nextInt(1000)) : null;
      boolean value = random.nextBoolean();
      Probe peer = peers.get(random.nextInt(peers.size()));
      switch (random.nextInt(7)) {
        case 0 -> probe.flag(name).set(value, note);
        case 1 -> probe.keyedFlag(name).set(random.nextInt(300) - 5, value, note);
        case 2 -> probe.keyedFlag(name).set("k" + random.nextInt(300), value, note);
        case 3 -> probe.accept(stamps.get(random.nextInt(stamps.size())));
        case 4 -> probe.accept(new byte[step > 19_000 ? 1 : 0]);
        case 5 -> times.add(timeOf(probe.stamp()));
        default -> {
          peer.flag(name).set(value);
          peer.accept(step > 18_000 ? new byte[1] : null);
          stamps.add(peer.stamp());
          probe.accept(peer.stamp());
          probe.accept(probe.stamp());
        }
      }
    }
    probe.close();
    return times;
  }

  private static void exchange(Probe probe, int thread, int rounds) {
    Probe peer = peer(thread + 2);
    KeyedFlag own = probe.keyedFlag("own");
    long time = 0;
    for (int round = 0; round < rounds; round++) {
      own.set(thread + "-" + round % 5, true);
      probe.keyedFlag("common").set(round % 3, round % 2 == 0);
      probe.flag("common").set(round % 2 == 0);
      peer.flag("tick").set(round % 2 == 0);
      probe.accept(peer.stamp());
      own.set(thread + "-" + round % 5, false);
      long after = timeOf(probe.stamp());
      assertThat(after).isGreaterThanOrEqualTo(time + 3);
      time = after;
    }
  }

  private static void assertNoRepeats(DecodedHistory history) {
    Set<String> raised = new HashSet<>();
    for (String record : history.records) {
      if (record.startsWith("raise ") && !raised.add(record.substring(6))
          || record.startsWith("lower ") && !raised.remove(record.substring(6))) {
        throw new AssertionError(record + " repeats a value");
      }
    }
  }

  private static Probe peer(int id) {
    return ScriptedProbe.open(Shipment.RUN, "peer", id, DIRECT).probe();
  }

  private static long timeOf(byte[] stamp) {
    ScriptedProbe witness = ScriptedProbe.open(Shipment.RUN, "witness", 999, DIRECT);
    witness.probe().accept(stamp);
    return DecodedHistory.of(witness).heard.values().stream().findAny().orElse(0L);
  }
}
