package io.cutwatch.load.shapes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Instruments;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Payload;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.RosterCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Steps the shapes in simulated time, with no probe, to hold them to their stated rates. */
class LockServiceTest {
  private static final int SECONDS = 10;
  private static final int RATE = 150_000;
  private static final int PLANTS = 300;

  private record Sent(int to, Message message) {}

  private final Tally tally = new Tally();
  private final List<Mark> marks = new ArrayList<>();
  private List<Sent> inFlight = new ArrayList<>();
  private final long[] messagesBySecond = new long[SECONDS + 1];
  private int second;
  private long messages;
  private long crossings;
  private long replacements;
  private long silences;

  private static Workload workload(Shape shape, double scale, long seed) {
    return new Workload(
        scale,
        RATE,
        seed,
        shape,
        Payload.SMALL,
        1_000,
        0,
        SECONDS * 1000,
        PLANTS,
        14,
        Transport.MEMORY,
        false);
  }

  @ParameterizedTest
  @EnumSource(names = {"QUEUED", "BROKERED", "QUORUMS", "CHURNING", "BUGGY", "CELLS"})
  @SuppressWarnings("EnumOrdinal") // Counts are in the order of the counters.
  void shapeKeepsItsRatesAndMakesItsPlants(Shape shape) {
    Layout layout = run(workload(shape, 1, 1));
    long[] counts = new long[Counter.values().length];
    tally.publish();
    tally.addPublishedTo(counts);
    assertThat(layout.roster()).hasSize(600).doesNotHaveDuplicates();
    assertThat(messages / SECONDS).isCloseTo(RATE, withinPercentage(3));
    assertThat(counts[Counter.LOCK_CHANGES.ordinal()] / SECONDS)
        .isCloseTo(RATE / 15, withinPercentage(3));
    assertThat(marks.stream().map(Mark::subject).distinct().count())
        .isCloseTo(PLANTS, withinPercentage(10));
    assertThat(replacements)
        .isCloseTo(shape == Shape.CHURNING ? 30L * SECONDS : 0, withinPercentage(15));
  }

  @Test
  @SuppressWarnings("EnumOrdinal") // Counts are in the order of the counters.
  void fleetKeepsItsMeanRateThroughABurstAndPlantsEveryKind() {
    Layout layout = run(workload(Shape.FLEET, 0.1, 1));
    long[] counts = new long[Counter.values().length];
    tally.publish();
    tally.addPublishedTo(counts);
    assertThat(messages / SECONDS).isCloseTo(RATE, withinPercentage(3));
    assertThat(messagesBySecond[layout.parameters().get("burst_second")])
        .isCloseTo(5L * RATE, withinPercentage(10));
    assertThat(counts[Counter.SHED.ordinal()]).isZero();
    assertThat(counts[Counter.ACCOUNTS_LOCKED.ordinal()]).isGreaterThan(messages / 40);
    assertThat(marks.stream().map(Mark::flag).distinct()).hasSameSizeAs(Fleet.FLAGS);
  }

  @ParameterizedTest
  @CsvSource({"13, 1, 1", "993, 676, 784"})
  void fleetHasAsManyWatchesAsAskedAndDividesOneByTeamsIfThereIsRoom(
      int further, int leastPairs, int mostPairs) {
    Layout layout =
        Layouts.of(new Workload(1, RATE, 4, Shape.FLEET, Payload.SMALL, 0, 0, 1, 0, further));
    assertThat(layout.roster()).hasSize(2_001).doesNotHaveDuplicates();
    assertThat(layout.watches()).hasSize(further + Layouts.broadWatches(1, Shape.FLEET));
    assertThat(layout.watches().keySet())
        .filteredOn(name -> name.startsWith("dirty-read"))
        .hasSizeBetween(leastPairs, mostPairs);
  }

  /** The first plant's release would end the second one's silence, and so undo its match. */
  @Test
  void silentPlantNeverOvertakesTheReleaseOfTheOneBefore() {
    run(
        new Workload(
            0.05,
            RATE,
            5,
            Shape.QUEUED,
            Payload.SMALL,
            1_000,
            0,
            10_000,
            5_000,
            1,
            Transport.MEMORY,
            false));
    assertThat(silences).isGreaterThan(100);
  }

  @Test
  void fifthOfTheCellsMessagesGoAnywhere() {
    run(workload(Shape.CELLS, 1, 2));
    assertThat((double) crossings / messages).isCloseTo(0.2 * 5 / 6, withinPercentage(3));
  }

  @ParameterizedTest
  @EnumSource(names = {"QUEUED", "BROKERED", "QUORUMS", "CHURNING", "BUGGY", "CELLS", "FLEET"})
  void seedsDifferAndEveryScaleHasValidWatches(Shape shape) {
    assertThat(Layouts.of(workload(shape, 1, 1)).parameters())
        .isEqualTo(Layouts.of(workload(shape, 1, 1)).parameters())
        .isNotEqualTo(Layouts.of(workload(shape, 1, 2)).parameters());
    for (double scale : new double[] {0.001, 0.17, 1.01, 16.67}) {
      Layout layout = Layouts.of(workload(shape, scale, 3));
      List<String> roster = layout.roster();
      layout
          .watches()
          .values()
          .forEach(text -> RosterCheck.check(ConditionParser.parse(text), roster));
    }
  }

  private Layout run(Workload workload) {
    Layout layout = Layouts.of(workload);
    List<Program> programs =
        IntStream.range(0, layout.processes())
            .mapToObj(self -> layout.program(new Fake(self, layout, workload.randomOf(self))))
            .toList();
    for (long now = 0; now <= workload.windowEndMicros(); now += 10_000) {
      second = (int) (now / 1_000_000);
      List<Sent> arriving = inFlight;
      inFlight = new ArrayList<>();
      arriving.forEach(sent -> programs.get(sent.to()).receive(sent.message()));
      for (Program program : programs) {
        program.tick(now);
      }
    }
    return layout;
  }

  private final class Fake implements Endpoint {
    private final int self;
    private final Layout layout;
    private final SplittableRandom random;
    private boolean hushed;

    Fake(int self, Layout layout, SplittableRandom random) {
      this.self = self;
      this.layout = layout;
      this.random = random;
    }

    @Override
    public int self() {
      return self;
    }

    @Override
    public Instruments instruments() {
      return new Instruments(null, tally);
    }

    @Override
    public Tally tally() {
      return tally;
    }

    @Override
    public SplittableRandom random() {
      return random;
    }

    @Override
    public void send(int to, Message message) {
      messages++;
      messagesBySecond[second]++;
      crossings += layout.region(to) == layout.region(self) ? 0 : 1;
      inFlight.add(new Sent(to, message));
    }

    @Override
    public void hush() {
      assertThat(hushed).as("already silent").isFalse();
      hushed = true;
      silences++;
    }

    @Override
    public void speak() {
      hushed = false;
    }

    @Override
    public void record(Mark mark) {
      marks.add(mark);
    }

    @Override
    public void replaceBy(String name) {
      replacements++;
    }
  }
}
