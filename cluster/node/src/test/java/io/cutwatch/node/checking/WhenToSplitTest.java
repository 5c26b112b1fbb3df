package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WhenToSplitTest extends PlacementFixture {
  @Test
  void aBacklogThatOnlyGrowsIsSplitWithinEightSeconds() {
    pass(20);
    overload((node, job) -> nowNanos);
    pass(5);
    assertThat(run().spread().size()).isOne();
    pass(3);
    assertThat(run().spread().size()).isEqualTo(2);
  }

  @Test
  void aBacklogThatALateHostBringsIsNotSplit() {
    awaitsHost = node -> true;
    overload((node, job) -> nowNanos);
    pass(60);
    assertThat(run().spread().size()).isOne();

    awaitsHost = node -> false;
    pass(8);
    assertThat(run().spread().size()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0, 1", "-1, 2"})
  void aSplitIsCalledOffAndNotTriedAgainUnlessItsHeirsGain(long gapGrowth, int shares) {
    overload((node, job) -> nowNanos + (job.equals(WHOLE) ? 0 : (1L << 40) + gapGrowth * nowNanos));
    pass(20);
    assertThat(run().spread().size()).isEqualTo(2);
    pass(60);
    assertThat(run().spread().size()).isEqualTo(shares);
    pass(300);
    assertThat(run().spread().size()).isEqualTo(shares);
    assertThat(run().spread().cover()).containsExactly(Share.WHOLE);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1.2, 2.2"})
  void aRunIsNotSplitOntoNodesWhoseMachinesAreFull(double othersCores, double racersCores) {
    overload((node, job) -> nowNanos);
    // The others may have over half as many cores as the racers, but use some themselves.
    cores = node -> jobs(node).isEmpty() ? othersCores : racersCores;
    assertThat(checkersAfter(60)).containsExactly(0, 1);
    assertThat(run().spread().size()).isOne();

    cores = node -> 4;
    pass(1);
    assertThat(run().spread().size()).isEqualTo(2);
  }

  @Test
  void anOverloadedRunIsSplitOntoNodesThatJoinAndItsDonorStays() {
    overload((node, job) -> nowNanos + (ranked.subList(0, 2).contains(node) ? 0 : 1));
    pass(3);
    join(1);
    pass(8);
    assertThat(run().spread().size()).as("shares while nodes may still be joining").isOne();
    pass(4);
    assertThat(run().spread().cover()).containsExactly(Share.WHOLE);
    assertThat(plan().racers(WHOLE)).isEqualTo(ranked.subList(0, 2));
    assertThat(plan().split().jobs())
        .flatMap(plan()::racers)
        .hasSameSizeAs(members)
        .doesNotHaveDuplicates();

    lag = (node, job) -> job.equals(WHOLE) ? nowNanos : nowNanos + 1;
    pass(30);
    assertThat(run().spread().cover()).containsExactly(Share.WHOLE);
    lag = (node, job) -> nowNanos;
    pass(4);
    assertThat(run().spread().cover()).isEqualTo(Share.WHOLE.split(3));
    assertThat(members).allMatch(node -> jobs(node).size() == 1);
  }

  @Test
  void onlyTheShareThatIsOverloadedIsSplitAndItsHeirsAreInTwoZones() {
    join(1);
    nameZones(2);
    raise(2);
    overload((node, job) -> nowNanos);
    behind = (node, job) -> job.shareIn(run()).equals(new Share(1, 2));
    pass(60);
    assertThat(run().spread().cover())
        .containsExactly(new Share(0, 2), new Share(1, 4), new Share(3, 4));
    assertThat(members).allMatch(node -> jobs(node).size() == 1);
  }

  @Test
  void aRunIsNotSplitWhileItCatchesUpOrMostlyIndexesOrHasNoPairOfNodesLeft() {
    overload((node, job) -> Duration.ofSeconds(70).toNanos() - nowNanos);
    pass(60);
    overload((node, job) -> nowNanos);
    matchingPercent = 10;
    pass(60);
    matchingPercent = 90;
    down.addAll(ranked.subList(3, 5));
    pass(60);
    assertThat(run().spread().size()).isOne();
    down.clear();
    pass(1);
    assertThat(run().spread().size()).isEqualTo(2);
  }

  @Test
  void aSplitIsEvenThoughTheOverloadHoldsUpAnotherRunOnItsThirdChecker() {
    join(1);
    down.add(plan().racers(WHOLE).get(0));
    pass(2);
    down.clear();
    behind = (node, job) -> true;
    lag = (node, job) -> plan().racers(WHOLE).contains(node) ? 2 : 1;
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
    withAnotherRun.add(plan().ranking(WHOLE).get(2));
    overload((node, job) -> nowNanos);
    pass(16);
    assertThat(run().spread().size()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "30, 2"})
  void aSplitWaitsBrieflyForANodeThatHasJustFallenSilent(int silentSeconds, int shares) {
    overload((node, job) -> nowNanos);
    pass(7);
    join(1);
    pass(9);
    down.add(members.get(5));
    pass(silentSeconds);
    down.clear();
    pass(silentSeconds < 5 ? 5 : 0);
    assertThat(run().spread().cover()).isEqualTo(Share.WHOLE.split(shares));
  }

  @ParameterizedTest
  @CsvSource({"-2, 1", "0, 2", "1, 2"})
  void aBacklogThatFallsBetweenBurstsIsSplitOnlyIfEachLeavesAsMuchAsTheLast(int drift, int shares) {
    overload((node, job) -> 1_000 * (400 + drift * seconds() - 10 * (seconds() % 10)));
    pass(70);

    assertThat(run().spread().size()).isEqualTo(shares);
  }

  @Test
  void aSplitIsCalledOffIfItsDonorCatchesUpByItself() {
    overload((node, job) -> job.equals(WHOLE) ? nowNanos : 2 * nowNanos);
    pass(20);
    assertThat(run().spread().size()).isEqualTo(2);
    behind = (node, job) -> false;
    pass(15);

    assertThat(run().spread().entries()).map(Spread.Entry::share).containsExactly(Share.WHOLE);
    assertThat(checkersAfter(30)).containsExactly(0, 1);
  }
}
