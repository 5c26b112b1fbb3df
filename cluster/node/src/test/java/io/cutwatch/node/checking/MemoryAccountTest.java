package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.checking.MemoryAccount.Grant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryAccountTest {
  private static final long TOTAL_BYTES = 512L << 20;
  private static final long TERMS = 2 * TOTAL_BYTES / WatchSizes.HEAP_BYTES_PER_TERM;

  private final MemoryAccount account = new MemoryAccount(TOTAL_BYTES);
  private int changes;

  @Test
  void aSoleRunHasMostOfItUntilOthersComeAndOnceTheyHaveGone() {
    Grant sole = ask(10_000);
    assertThat(sole.bytes()).isGreaterThan(TOTAL_BYTES * 3 / 4);

    Grant second = ask(10_000);
    assertThat(List.of(sole.bytes(), second.bytes())).allMatch(bytes -> bytes < TOTAL_BYTES / 2);

    second.giveBack();
    assertThat(sole.bytes()).isGreaterThan(TOTAL_BYTES * 3 / 4);
  }

  @Test
  void processesThatComeAndGoGetNoLargerCaches() {
    Grant grant = new MemoryAccount(64 * TOTAL_BYTES).newGrant(() -> {});
    grant.ask(600, 600);
    long atFirst = grant.bytes();
    grant.ask(20_000, 600);

    assertThat(grant.bytes()).isEqualTo(atFirst);
  }

  @Test
  void ninetyRunsAreAllAdmitted() {
    for (int run = 0; run < 90; run++) {
      assertThat(ask(10).bytes()).isPositive();
    }
  }

  @Test
  void ofAHundredRunsThoseThatFitAreAdmittedAndSeldomResized() {
    for (int run = 0; run < 100; run++) {
      assertThat(ask(10).bytes() > 0).as("run %d is admitted", run).isEqualTo(run < 92);
    }
    assertThat(changes).isLessThan(90 * 15);
  }

  @Test
  void theGrantsNeverAddUpToMoreThanThereIs() {
    var random = new Random(1);
    List<Grant> open = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      if (open.isEmpty() || random.nextInt(5) < 3) {
        open.add(ask(1 << random.nextInt(13)));
      } else {
        open.remove(random.nextInt(open.size())).giveBack();
      }
      assertThat(open.stream().mapToLong(Grant::bytes).sum()).isLessThanOrEqualTo(TOTAL_BYTES);
    }
    assertThat(open).anyMatch(grant -> grant.bytes() == 0);
  }

  @Test
  void aWatchThatCannotFitKeepsNoTermsFromOtherRuns() {
    Grant huge = ask(10);
    assertThat(huge.reserveTerms(TERMS + 1, 5).stream()).containsExactly(1);

    assertThat(ask(10).reserveTerms(TERMS - 5).stream()).containsExactly(0);
    assertThat(huge.shouldReserveAgain()).isFalse();
  }

  @Test
  void ofTwoRunsThatWaitForTermsOneGoesOnWhenAThirdEnds() {
    Grant ending = ask(10);
    Grant first = ask(10);
    Grant second = ask(10);
    ending.reserveTerms(TERMS * 6 / 10);
    assertThat(first.reserveTerms(TERMS * 8 / 10).stream()).isEmpty();
    assertThat(second.reserveTerms(TERMS * 7 / 10).stream()).isEmpty();
    assertThat(List.of(first, second)).noneMatch(Grant::shouldReserveAgain);

    ending.giveBack();
    assertThat(first.shouldReserveAgain()).isTrue();
    assertThat(first.reserveTerms(TERMS * 8 / 10).stream()).containsExactly(0);
    assertThat(second.shouldReserveAgain()).isFalse();

    first.giveBack();
    assertThat(second.shouldReserveAgain()).isTrue();
    assertThat(second.reserveTerms(TERMS * 7 / 10).stream()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatchOfOverHalfTheTermsIsCheckedBesideManySmallOnes(boolean comesFirst) {
    long[] many = LongStream.generate(() -> TERMS / 64).limit(100).toArray();
    Grant large = ask(10);
    Grant other = ask(10);
    if (comesFirst) {
      large.reserveTerms(TERMS * 40 / 64);
    }
    other.reserveTerms(many);
    large.reserveTerms(TERMS * 40 / 64);

    assertThat(other.reserveTerms(many).cardinality()).isEqualTo(24);
    assertThat(large.reserveTerms(TERMS * 40 / 64).stream()).containsExactly(0);
  }

  @Test
  void aRunWithAllTheTermsGivesAnotherWhatItNeedsUpToHalf() {
    long[] many = LongStream.generate(() -> TERMS / 64).limit(100).toArray();
    long[] few = Arrays.copyOf(many, 10);
    Grant first = ask(10);
    Grant second = ask(10);
    assertThat(first.reserveTerms(many).cardinality()).isEqualTo(64);

    assertThat(second.reserveTerms(few).cardinality()).as("none is free yet").isZero();
    assertThat(first.shouldReserveAgain()).isTrue();
    assertThat(first.reserveTerms(many).cardinality()).isEqualTo(54);
    assertThat(second.shouldReserveAgain()).isTrue();
    assertThat(second.reserveTerms(few).cardinality()).isEqualTo(10);

    second.reserveTerms(many);
    assertThat(first.reserveTerms(many).cardinality()).isEqualTo(32);
    assertThat(second.reserveTerms(many).cardinality()).isEqualTo(32);
    assertThat(List.of(first, second)).noneMatch(Grant::shouldReserveAgain);
  }

  @Test
  void matchersGiveWayToTheProcessesOfTheirOwnRunAndOfAnother() {
    long[] matchers = LongStream.generate(() -> 1 << 20).limit(1_000).toArray();
    Grant watchful = ask(10);
    watchful.reserve(new long[1_000], matchers, 1_000);

    watchful.declare(TOTAL_BYTES / 4);
    Grant other = ask(40_000);
    assertThat(other.bytes()).isPositive();
    assertThat(watchful.shouldReserveAgain()).isTrue();
    watchful.reserve(new long[1_000], matchers, 1_000);

    assertThat(watchful.chargedBytes() + other.chargedBytes()).isLessThan(TOTAL_BYTES * 33 / 32);
  }

  @Test
  void runsThatAnswerEachRequestComeToRestWithinThePools() {
    var random = new Random(1);
    Map<Grant, long[][]> open = new LinkedHashMap<>();
    Map<Grant, BitSet> fitting = new HashMap<>();
    for (int step = 0; step < 500; step++) {
      if (open.size() == 6) {
        Grant ending = List.copyOf(open.keySet()).get(random.nextInt(6));
        ending.giveBack();
        open.remove(ending);
      }
      int count = 1 << random.nextInt(9);
      long[][] sizes = {
        random.longs(count, 0, 2L << random.nextInt(17)).toArray(),
        random.longs(count, 0, 2L << random.nextInt(25)).toArray()
      };
      Grant fresh = ask(1 << random.nextInt(14));
      open.put(fresh, sizes);
      fitting.put(fresh, fresh.reserve(sizes[0], sizes[1], count));
      for (int round = 0; open.keySet().stream().anyMatch(Grant::shouldReserveAgain); round++) {
        assertThat(round).isLessThan(10);
        open.forEach(
            (grant, own) -> {
              if (grant.shouldReserveAgain()) {
                fitting.put(grant, grant.reserve(own[0], own[1], own[0].length));
              }
            });
      }
      long terms = 0;
      for (var each : open.entrySet()) {
        terms += fitting.get(each.getKey()).stream().mapToLong(i -> each.getValue()[0][i]).sum();
      }
      assertThat(terms).isLessThanOrEqualTo(TERMS);
    }
  }

  @Test
  void aRunThatInsistsDisplacesOnlyThoseThatItMustAndIsNotOvertaken() {
    List<Grant> earlier = List.of(ask(40_000), ask(40_000), ask(40_000));
    Grant large = ask(60_000);
    assertThat(earlier).noneMatch(Grant::shouldGiveWay);

    large.insist();
    assertThat(earlier).map(Grant::shouldGiveWay).containsExactly(true, true, false);
    earlier.get(0).giveBack();
    earlier.get(0).ask(40_000, 40_000);
    assertThat(earlier.get(0).bytes()).isZero();
    earlier.get(1).giveBack();

    assertThat(large.bytes()).isPositive();
  }

  private Grant ask(int processes) {
    Grant grant = account.newGrant(() -> changes++);
    grant.ask(processes, processes);
    return grant;
  }
}
