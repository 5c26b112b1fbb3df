package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.store.Timekeeper;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real watches and timekeepers, with simulated clocks and links. The tolerance is 10 ms. */
class ClockWatchTest {
  private static final long SECOND = 1_000_000;
  private static final long EPOCH = 1_800_000_000 * SECOND;
  private static final ClusterView.Run RUN =
      new ClusterView.Run("r", ClusterView.RunState.RUNNING, List.of());
  private static final ClusterView VIEW = new ClusterView("c", 1, List.of(), List.of(RUN));

  private record Task(long dueMicros, long order, Runnable work) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros).thenComparingLong(Task::order));
  private final List<Node> nodes = IntStream.range(0, 4).mapToObj(Node::new).toList();
  private final List<Host> hosts = new ArrayList<>();
  private LongSupplier delayMicros = () -> 200;
  private long nowMicros;
  private long tasksMade;

  @Test
  void clocksWithinTheToleranceAreNoBreachWhateverTheNodesShow() {
    Host one = new Host("one", 0).inRun();
    Host other = new Host("other", 9_900).inRun();
    pass(10 * SECOND);
    nodes.get(0).aheadMicros -= 7 * SECOND;
    pass(10 * SECOND);

    assertThat(breaches()).isEmpty();
    assertThat(one.references()).containsAnyElementsOf(other.references());
    long offset = Objects.requireNonNull(other.watch.offset()).micros();
    assertThat(offset).isEqualTo(9_900 - nodes.get(0).aheadMicros);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void slowAndLopsidedTripsMakeNoBreach(long seed) {
    var random = new SplittableRandom(seed);
    delayMicros = () -> 50L << random.nextInt(16);
    Host one = new Host("one", 0).inRun();
    Host other = new Host("other", 9_900).inRun();
    pass(120 * SECOND);

    assertThat(one.references()).containsAnyElementsOf(other.references());
    assertThat(breaches()).isEmpty();
  }

  @Test
  void aTimekeeperWhoseMachineWasSuspendedMakesNoBreach() {
    new Host("one", 0).inRun();
    pass(SECOND / 2);
    new Host("other", 0).inRun();
    pass(10 * SECOND);
    nodes.get(0).monotonicAheadMicros -= SECOND / 4;
    pass(10 * SECOND);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void aClockThatWasAlwaysWrongIsABreachBeforeItsPagesOrItsList() {
    new Host("one", 0).inRun();
    pass(10 * SECOND);
    Host other = new Host("other", -11_000).inRun();
    while (other.reports.isEmpty()) {
      assertThat(other.watch.heldRuns()).containsExactly("r");
      assertThat(other.watch.giveAccount("r")).isFalse();
      pass(100);
    }

    assertThat(other.breaches())
        .singleElement()
        .matches(breach -> breach.fromMicros() == -Clocks.FOREVER)
        .extracting(Breach::cause)
        .asString()
        .startsWith("the clocks of host \"other\" and host \"one\" differed by at least 10.");
  }

  @Test
  void theLedgerHearsAtOnceOfEachTimekeeperThatHasComparedAHost() {
    Host one = new Host("one", 0).inRun();
    pass(SECOND / 2);

    // Its own clock, and two timekeepers.
    assertThat(one.reports.get(one.reports.size() - 1).references()).hasSize(3);
  }

  @Test
  void aHostThatHasNoPartInTheRunIsNotCompared() {
    new Host("one", 0).inRun();
    new Host("idle", 300 * SECOND);
    pass(10 * SECOND);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void aHostIsComparedWithOneThatHasLeft() {
    Host early = new Host("early", SECOND).inRun();
    pass(SECOND);
    hosts.remove(early);
    pass(600 * SECOND);
    Host late = new Host("late", 0).inRun();
    pass(10 * SECOND);

    assertThat(late.breaches()).last().matches(breach -> breach.contains(EPOCH));
    assertThat(late.breaches()).last().matches(breach -> !breach.contains(EPOCH + 610 * SECOND));
  }

  @Test
  void aStepAndItsCorrectionAreOneBreachThatCoversBothClocks() {
    new Host("one", 0).inRun();
    Host other = new Host("other", 0).inRun();
    pass(100 * SECOND);
    other.aheadMicros = -20 * SECOND;
    pass(100 * SECOND);
    assertThat(other.breaches()).isNotEmpty().allMatch(breach -> breach.contains(Clocks.FOREVER));
    other.aheadMicros = 0;
    pass(100 * SECOND);

    for (Host host : hosts) {
      Breach ended = host.breaches().get(host.breaches().size() - 1);
      assertThat(ended.fromMicros() - EPOCH).isBetween(50 * SECOND, 80 * SECOND);
      assertThat(ended.toMicros() - EPOCH).isBetween(200 * SECOND, 230 * SECOND);
    }
  }

  @Test
  void theBreachOfAClockThatWasSetLastsUntilItAgreesWithAnother() {
    Host set = new Host("set", 0).inRun();
    Host away = new Host("away", 0).inRun();
    pass(10 * SECOND);
    hosts.remove(away);
    pass(10 * SECOND);
    set.aheadMicros = 2 * SECOND;
    pass(20 * SECOND);
    set.aheadMicros = 0;
    pass(20 * SECOND);
    assertThat(set.breaches()).isNotEmpty().allMatch(breach -> breach.contains(Clocks.FOREVER));

    new Host("away", 0).inRun();
    pass(10 * SECOND);

    assertThat(set.breaches()).last().matches(breach -> !breach.contains(EPOCH + 90 * SECOND));
  }

  @Test
  @ExpectedToFail(
      value = "Agreement with any one host ends the breach of a clock that was set",
      withExceptions = AssertionError.class)
  void twoClocksThatAreSetAlikeStayInABreachWhileAThirdIsAway() {
    List<Host> set = List.of(new Host("one", 0).inRun(), new Host("two", 0).inRun());
    Host away = new Host("away", 0).inRun();
    pass(10 * SECOND);
    hosts.remove(away);
    pass(10 * SECOND);
    set.forEach(host -> host.aheadMicros = 2 * SECOND);
    pass(20 * SECOND);

    assertThat(breaches()).allMatch(breach -> breach.contains(Clocks.FOREVER));
  }

  @Test
  void aClockThatWasSetSaysWhenItWaitsOnlyForAgreement() {
    Host set = new Host("set", 0).inRun();
    Host gone = new Host("gone", 0).inRun();
    pass(10 * SECOND);
    hosts.remove(gone);
    pass(10 * SECOND);

    for (int step = 0; step < 2; step++) {
      set.reports.clear();
      set.aheadMicros += 2 * SECOND;
      pass(2 * SECOND);
      assertThat(set.reports).isNotEmpty().noneMatch(report -> report.account().calm());
      pass(20 * SECOND);
      assertThat(set.reports).filteredOn(report -> report.account().calm()).hasSize(1);
      assertThat(set.breaches()).allMatch(breach -> breach.contains(Clocks.FOREVER));
    }
  }

  @Test
  void theBreachOfARunsOnlyHostEnds() {
    Host set = new Host("set", 0).inRun();
    pass(10 * SECOND);
    set.aheadMicros = 2 * SECOND;
    pass(10 * SECOND);

    assertThat(set.breaches()).last().matches(breach -> !breach.contains(EPOCH + 30 * SECOND));
  }

  @Test
  void aSlowDriftIsABreachFromAboutWhenItPassesTheTolerance() {
    Host one = new Host("one", 0).inRun();
    Host other = new Host("other", 0).inRun();
    for (int second = 0; second < 300; second++) {
      other.monotonicAheadMicros += 50;
      other.aheadMicros += 50;
      pass(SECOND);
    }

    assertThat(one.breaches().get(0).fromMicros() - EPOCH).isBetween(150 * SECOND, 200 * SECOND);
  }

  @Test
  void aStepJustBeforeTheListIsInTheAccount() {
    Host one = new Host("one", 0).inRun();
    pass(10 * SECOND);
    one.aheadMicros = SECOND;

    assertThat(one.watch.giveAccount("r")).isFalse();
    assertThat(one.breaches())
        .extracting(Breach::cause)
        .containsExactly("the clock of host \"one\" was set forward by 1000 ms");
  }

  @Test
  void aClockThatIsCorrectedBeforeAnotherHostComesMayAlwaysHaveBeenWrong() {
    Host one = new Host("one", SECOND).inRun();
    pass(100 * SECOND);
    one.aheadMicros = 0;
    pass(10 * SECOND);

    assertThat(one.breaches()).last().matches(breach -> breach.contains(EPOCH));
  }

  @Test
  void anAbsenceIsABreachOnlyIfTheClockWasSetMeanwhile() {
    pass(3_600 * SECOND);
    Host steady = new Host("steady", 0);
    steady.watch.spoolOpened(RUN, new Spools.Creation(EPOCH, EPOCH));
    Host corrected = new Host("corrected", 0);
    corrected.watch.spoolOpened(RUN, new Spools.Creation(EPOCH + SECOND, EPOCH + SECOND));
    pass(10 * SECOND);

    assertThat(steady.breaches()).isEmpty();
    assertThat(corrected.breaches())
        .last()
        .matches(breach -> breach.contains(EPOCH) && breach.contains(EPOCH + 3_600 * SECOND));
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, -5_000, 20 * SECOND, -20 * SECOND})
  void aJumpIsReportedBeforeAnyLaterPageWithItsOwnTimeAndSize(long byMicros) {
    Host one = new Host("one", 0).inRun();
    pass(10 * SECOND + 5_000);

    one.aheadMicros = byMicros;
    one.watch.heldRuns();

    assertThat(one.jumps()).hasSize(1);
    ClockJump jump = one.jumps().get(0);
    assertThat(jump.hosts()).contains(one.watch.provenance().host());
    assertThat(jump.sizeMicros() - Math.abs(byMicros)).isBetween(0L, 2_000L);
    assertThat(jump.stretch())
        .matches(it -> it.contains(one.wallMicros()) && it.contains(one.wallMicros() - byMicros))
        .matches(it -> it.toMicros() - it.fromMicros() < Math.abs(byMicros) + SECOND / 5);
  }

  @Test
  void manySpoolsFromBeforeAJumpReportItOnce() {
    pass(10 * SECOND);
    Host one = new Host("one", SECOND);
    for (int spool = 0; spool < 5; spool++) {
      one.watch.spoolOpened(RUN, new Spools.Creation(EPOCH + spool, EPOCH));
    }
    passWhileHeld(one);

    assertThat(one.jumps()).singleElement().matches(it -> it.stretch().contains(EPOCH + SECOND));
  }

  @Test
  void hostsMeetAtLaterStoresWhileTheFirstAreDown() {
    nodes.subList(0, 3).forEach(node -> node.down = true);
    Host one = new Host("one", 0).inRun();
    new Host("other", SECOND).inRun();
    pass(5 * SECOND);

    assertThat(one.breaches()).isNotEmpty();
    assertThat(one.watch.giveAccount("r")).isTrue();
  }

  @Test
  void pagesWaitForAsLongAsTheLedgerLacksAJump() {
    Host one = new Host("one", 0).inRun();
    pass(10 * SECOND);
    List<Runnable> commits = new ArrayList<>();
    one.ledger = commits::add;
    one.aheadMicros = 30 * SECOND;
    pass(60 * SECOND);
    assertThat(one.watch.heldRuns()).containsExactly("r");

    commits.forEach(Runnable::run);

    assertThat(one.watch.heldRuns()).isEmpty();
  }

  @Test
  void pagesWaitForAsLongAsNoTimekeeperAnswers() {
    nodes.forEach(node -> node.down = true);
    Host one = new Host("one", 0).inRun();
    pass(10 * SECOND);

    assertThat(one.watch.heldRuns()).containsExactly("r");
    assertThat(one.watch.isCheckedIn("r")).isFalse();
  }

  @Test
  void aClockThatWasSetAndSetBackBeforeTheRunStartedHasItsJumps() {
    Host one = new Host("one", 0);
    pass(10 * SECOND);
    one.aheadMicros = 30 * SECOND;
    pass(SECOND);
    one.aheadMicros = 0;
    pass(SECOND);
    one.watch.spoolOpened(RUN, new Spools.Creation(one.wallMicros(), EPOCH));
    passWhileHeld(one);
    assertThat(one.jumps()).isEmpty();

    one.watch.spoolOpened(RUN, new Spools.Creation(EPOCH + SECOND, EPOCH));
    passWhileHeld(one);

    assertThat(one.jumps()).hasSize(2).allMatch(jump -> jump.sizeMicros() >= 30 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({
    "83333, 500000",
    "-83333, 25000",
    "83333, 25000",
    "1000, 13000",
    "83333, 0",
    "-83333, 9000",
    "1000, 9000"
  })
  void hostsAreComparedWhileTheNodesClocksAreSlewed(long perMillion, long apartMicros) {
    nodes.forEach(node -> node.slewPerMillion = perMillion);
    Host one = new Host("one", 0);
    pass(SECOND / 3);
    Host other = new Host("other", apartMicros);
    pass(5 * SECOND);
    one.inRun();
    pass(5 * SECOND);
    passWhileHeld(other.inRun());
    boolean differ = apartMicros > RUN.clockToleranceMicros();
    assertThat(!other.breaches().isEmpty()).isEqualTo(differ);

    pass(30 * SECOND);

    assertThat(breaches()).allMatch(breach -> differ && breach.contains(Clocks.FOREVER));
  }

  @Test
  void aNewSpoolRootIsComparedWithTheOldOneOfItsName() {
    Host early = new Host("one", 0).inRun();
    pass(5 * SECOND);
    hosts.remove(early);
    pass(SECOND);
    Host late = new Host("one", 600 * SECOND);
    late.spoolRoot++;
    passWhileHeld(late.inRun());

    assertThat(late.breaches()).first().matches(breach -> breach.contains(EPOCH));
  }

  private void passWhileHeld(Host host) {
    long limit = nowMicros + 10 * SECOND;
    while (!host.watch.heldRuns().isEmpty()) {
      assertThat(nowMicros).isLessThan(limit);
      pass(100);
    }
  }

  private List<Breach> breaches() {
    return hosts.stream().flatMap(host -> host.breaches().stream()).toList();
  }

  private void pass(long micros) {
    long end = nowMicros + micros;
    while (!tasks.isEmpty() && tasks.element().dueMicros() <= end) {
      Task task = tasks.remove();
      nowMicros = task.dueMicros();
      task.work().run();
    }
    nowMicros = end;
  }

  private void at(long dueMicros, Runnable work) {
    tasks.add(new Task(dueMicros, tasksMade++, work));
  }

  private class Machine implements Clock {
    long aheadMicros;
    long monotonicAheadMicros;
    long slewPerMillion;

    @Override
    public long millis() {
      return micros() / 1_000;
    }

    @Override
    public long micros() {
      return nowMicros + monotonicAheadMicros + nowMicros * slewPerMillion / 1_000_000;
    }

    @Override
    public long wallMicros() {
      return EPOCH + nowMicros + aheadMicros;
    }
  }

  /** Each has a wall clock that is hours from the others'. */
  private final class Node extends Machine {
    final Address address;
    final Timekeeper timekeeper;
    boolean down;

    Node(int number) {
      aheadMicros = (number + 1) * 3_600 * SECOND;
      address = new Address("node", 10 + number);
      timekeeper = new Timekeeper("node-" + number, this);
    }
  }

  private final class Host extends Machine {
    final List<HostRequest.ReportClock> reports = new ArrayList<>();
    final ClockWatch watch;
    Consumer<Runnable> ledger = Runnable::run;
    long spoolRoot;

    Host(String name, long ahead) {
      aheadMicros = ahead;
      watch =
          new ClockWatch(
              name,
              () -> 1,
              this,
              () -> new Provenance(name.hashCode(), spoolRoot, wallMicros() - micros()),
              ClockWatchTest.this::dial,
              (request, onCommit) -> {
                reports.add((HostRequest.ReportClock) request);
                ledger.accept(onCommit);
              });
      hosts.add(this);
      tick();
    }

    Host inRun() {
      watch.spoolOpened(RUN, null);
      return this;
    }

    private void tick() {
      if (hosts.contains(this)) {
        watch.tick(VIEW, nodes.stream().map(node -> node.address).toList());
        at(nowMicros + 10_000, this::tick);
      }
    }

    List<Breach> breaches() {
      long tolerance = RUN.clockToleranceMicros();
      return Stream.concat(
              changes()
                  .filter(it -> it.isUnseenBreach(tolerance))
                  .map(it -> it.toBreach(watch.host, tolerance)),
              reports.stream().map(HostRequest.ReportClock::breach).filter(Objects::nonNull))
          .toList();
    }

    List<ClockJump> jumps() {
      return changes().map(it -> it.toJump(watch.host, reports.get(0).account().keys())).toList();
    }

    private Stream<ClockSettings.Change> changes() {
      return reports.stream().flatMap(it -> it.account().settings().changes().stream()).distinct();
    }

    Set<Long> references() {
      assertThat(watch.giveAccount("r")).isTrue();
      return new HashSet<>(reports.get(reports.size() - 1).references());
    }
  }

  private Link dial(Address address, Link.Handler shipper) {
    Node node = nodes.get(address.port() - 10);
    End back = new End();
    back.receiver = shipper::received;
    End forth = new End();
    forth.receiver =
        first -> {
          if (!node.down) {
            back.send(new Message.Welcome("c", "member"));
            forth.receiver = node.timekeeper.open(back, first)::received;
          }
        };
    return forth;
  }

  private final class End implements Link {
    Consumer<Message> receiver = message -> {};
    private long lastDueMicros;

    @Override
    public void send(Message message) {
      lastDueMicros = Math.max(lastDueMicros, nowMicros + delayMicros.getAsLong());
      at(lastDueMicros, () -> receiver.accept(message));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
      receiver = message -> {};
    }
  }
}
