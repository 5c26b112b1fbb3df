package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shipper reports of its clock. */
class ClockWatchTest extends ClockFixture {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatHoversAtTheToleranceEndsItsBreachOnlyTwice(boolean finishesSoon) {
    Host steady = new Host("steady", 0).inRun();
    Host hovering = new Host("hovering", 8_000).inRun();
    pass(10 * SECOND);
    for (int swing = 0; swing < 10; swing++) {
      for (long by : new long[] {1_000, -1_000}) {
        for (int second = 0; second < 5; second++) {
          hovering.slew(by);
          pass(SECOND);
        }
      }
      pass(10 * SECOND);
    }
    long lastSwingMicros = steady.wallMicros() - 10 * SECOND;
    if (finishesSoon) {
      finish();
      hosts.forEach(Host::list);
    } else {
      pass(60 * SECOND);
    }

    assertThat(steady.breaches()).filteredOn(it -> !it.contains(Clocks.FOREVER)).hasSize(2);
    List<Breach> recorded = clocks().breaches();
    assertThat(recorded.get(recorded.size() - 1).toMicros() - lastSwingMicros)
        .isBetween(-2 * SECOND, 5 * SECOND);
  }

  @Test
  void aClockThatWasSetReportsCalmOnceAndNotAtOnce() {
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

  private List<Breach> breaches() {
    return hosts.stream().flatMap(host -> host.breaches().stream()).toList();
  }
}
