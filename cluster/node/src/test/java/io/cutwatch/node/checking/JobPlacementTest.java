package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes' decisions, on a made-up clock and made-up health. */
class JobPlacementTest extends PlacementFixture {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1 0", "5, 2 1 0 3 4"})
  void upkeepGoesFirstToTheNodeAfterTheRacers(int nodes, String order) {
    List<Address> some = ranked.subList(0, nodes);

    assertThat(some)
        .map(node -> "" + new Plans(node, ledger.view(), () -> some).rankForUpkeep(run(), WHOLE))
        .containsExactly(order.split(" "));
  }

  @Test
  void twoNodesCheckAHealthyRun() {
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void theNextNodeCoversUntilARacerHasCaughtUpAgain() {
    down.add(ranked.get(0));
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);
    down.clear();
    behind = (node, job) -> node.equals(ranked.get(0));
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
    behind = (node, job) -> false;
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void theNextNodeCoversWhileARacerIsStillCopyingItsSnapshot() {
    down.add(ranked.get(0));
    pass(2);
    down.clear();
    borrowing.add(ranked.get(0));
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
    borrowing.clear();
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void aRacerHandsOverOnlyOnceItsSuccessorHasCopiedTheSnapshot() {
    pass(1);
    ledger.submit(new Command.MarkSlow(ranked.get(0).toString(), true)).join();
    borrowing.add(ranked.get(2));
    pass(60);
    assertThat(jobs(ranked.get(0))).containsExactly(WHOLE);
    borrowing.clear();
    pass(5);
    assertThat(jobs(ranked.get(0))).isEmpty();
  }

  @Test
  void eachRacerLeadsHalfAndAllWhileItsPartnerIsDownOrBehind() {
    checkersAfter(2);
    assertThat(leads(0, 1, 2)).containsExactly(Lead.EVEN, Lead.ODD, Lead.NONE);
    for (int racer = 0; racer < 2; racer++) {
      Address ailing = ranked.get(racer);
      down.add(ailing);
      checkersAfter(3);
      assertThat(leads(1 - racer, 2)).containsExactly(Lead.ALL, Lead.NONE);
      down.clear();
      behind = (node, job) -> node.equals(ailing);
      checkersAfter(1);
      assertThat(leads(1 - racer)).containsExactly(Lead.ALL);
      behind = (node, job) -> false;
      checkersAfter(1);
      assertThat(leads(0, 1)).containsExactly(Lead.EVEN, Lead.ODD);
    }
  }

  @Test
  void racersThatStartSlowlyAreGivenTime() {
    behind = (node, job) -> true;
    assertThat(checkersAfter(10)).containsExactly(0, 1);
  }

  @Test
  void aRunTooHeavyForAnyNodeGetsNoThirdChecker() {
    behind = (node, job) -> true;

    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void anOverloadedRacerThatAnswersLateCallsInNoThirdNode() {
    behind = (node, job) -> true;
    down.add(ranked.get(0));
    assertThat(checkersAfter(5)).containsExactly(0, 1);
    assertThat(checkersAfter(15)).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aShareWhoseRacersHaveHalfTheirCoresMovesToNodesWithMore(int spread) {
    join(1);
    raise(spread);
    Job share = plan().split().jobs().get(0);
    List<Address> slow = plan().racers(share);
    cores = node -> slow.contains(node) ? 2 : 4;
    behind = (node, job) -> slow.contains(node);

    pass(4);
    assertThat(plan().racers(share)).doesNotContainAnyElementsOf(slow);
    assertThat(slow).as("until they are overtaken").allMatch(node -> jobs(node).contains(share));
    assertThat(checkersAfter(60, share)).containsExactly(0, 1);
    assertThat(members).allMatch(node -> jobs(node).size() <= 1);
    assertThat(run().spread().size()).isEqualTo(spread);
  }

  @Test
  void oneSlowRacerIsReplacedFromAnotherZoneThanItsPartners() {
    join(1);
    nameZones(2);
    List<Address> before = plan().racers(WHOLE);
    cores = node -> node.equals(before.get(1)) ? 2 : 4;
    behind = (node, job) -> node.equals(before.get(1));
    pass(60);

    assertThat(plan().racers(WHOLE)).startsWith(before.get(0)).doesNotContain(before.get(1));
    assertThat(plan().racers(WHOLE)).map(node -> members.indexOf(node) % 2).doesNotHaveDuplicates();
    assertThat(checkersAfter(1)).containsExactly(0, 1);
  }

  @Test
  void racersWithFewCoresStayWhileTheyKeepUpOrAwaitAHost() {
    cores = node -> ranked.indexOf(node) < 2 ? 2 : 4;
    pass(60);
    behind = (node, job) -> true;
    awaitsHost = node -> true;
    pass(60);

    assertThat(plan().racers(WHOLE)).isEqualTo(ranked.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedRacerChecksAtOnceAndItsPartnerLeadsAllUntilItKeepsUpOrFails(boolean partnerFails) {
    Address racer = ranked.get(0);
    down.add(racer);
    pass(5);
    down.clear();
    standbys.put(racer, new Standby(ledger.view(), new Plans(racer, ledger.view(), () -> members)));
    behind = (node, job) -> node.equals(racer);
    assertThat(checkersAfter(25)).containsExactly(0, 1, 2);
    assertThat(leads(1)).containsExactly(Lead.ALL);

    if (partnerFails) {
      down.add(ranked.get(1));
      assertThat(checkersAfter(1)).startsWith(0);
      assertThat(leads(0)).containsExactly(Lead.ALL);
      down.clear();
    }
    behind = (node, job) -> false;
    assertThat(checkersAfter(20)).containsExactly(0, 1);
    assertThat(leads(0, 1)).containsExactly(Lead.EVEN, Lead.ODD);
  }

  @Test
  void aThirdCheckerThatIsNoFurtherThanOverloadedRacersStepsOut() {
    down.add(ranked.get(0));
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);

    down.clear();
    behind = (node, job) -> true;
    lag = (node, job) -> node.equals(ranked.get(2)) ? 1 : 2;
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
    lag = (node, job) -> 2;
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void aLateHostCallsInNoThirdNodeUnlessARacerFails() {
    behind = (node, job) -> true;
    awaitsHost = node -> true;
    assertThat(checkersAfter(60)).containsExactly(0, 1);
    down.add(ranked.get(0));
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);
  }

  @Test
  void aHostThatIsLateForOnlyOneRacerDoesCallOneIn() {
    awaitsHost = ranked.get(0)::equals;
    behind = (node, job) -> awaitsHost.test(node);
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
  }

  @Test
  void theLastNodeStepsInWhenAllOthersAreDown() {
    down.addAll(ranked.subList(0, 4));
    assertThat(checkersAfter(8)).contains(4);
  }

  @Test
  void sharesAreDealtEvenly() {
    raise(30);
    join(15);
    for (Address node : members) {
      assertThat(jobs(node)).hasSize(3);
    }
  }

  @Test
  void noNodeIsIdleWhileAnotherHasTwoShares() {
    for (int spread = 3; spread <= 20; spread++) {
      raise(spread);
      Plan plan = plan();
      assertThat(plan.split().jobs().stream().flatMap(job -> plan.racers(job).stream()))
          .as("%d shares", spread)
          .containsAll(members);
      join(2);
    }
  }

  @Test
  void aWatchWithAKeyVariableIsInEveryShareAndAnyOtherInOne() {
    var all = new WatchSpec("all", "ALL f@*", null);
    ledger.submit(new Command.AddWatches("r", List.of(all))).join();
    raise(4);

    assertThat(new Split(run()).jobsOf(KEYED.name())).hasSize(4);
    assertThat(new Split(run()).jobsOf("all")).hasSize(1);
  }

  @Test
  void aWatchWithCycleIsInOneShareSinceARingMayHaveAnyKeys() {
    var ring = new WatchSpec("ring", "CYCLE waits[$x,$y]@* FOR 1s", null);
    ledger.submit(new Command.AddWatches("r", List.of(ring))).join();
    raise(4);

    assertThat(new Split(run()).jobsOf("ring")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "6, 3", "9, 4", "12, 6", "9, 30"})
  void racersAndTheNodeAfterThemAreInThreeZones(int nodes, int spread) {
    join(nodes - members.size());
    nameZones(3);
    raise(spread);
    List<Address> seats = new ArrayList<>();
    for (Job job : plan().split().jobs()) {
      assertThat(plan().ranking(job).subList(0, 3))
          .map(node -> members.indexOf(node) % 3)
          .doesNotHaveDuplicates();
      seats.addAll(plan().racers(job));
    }
    assertThat(members)
        .allMatch(node -> Collections.frequency(seats, node) <= (2 * spread + nodes - 1) / nodes);
  }

  @Test
  void watchesThatCanShareAMatcherAreInTheSameShare() {
    List<WatchSpec> kin =
        IntStream.range(0, 8)
            .mapToObj(n -> new WatchSpec("kin-" + n, "g@$a AND g@$b AND $a IN z" + n + "-*", null))
            .toList();
    ledger.submit(new Command.AddWatches("r", kin)).join();
    raise(4);
    assertThat(
            kin.stream().flatMap(watch -> plan().split().jobsOf(watch.name()).stream()).distinct())
        .hasSize(1);
  }

  @Test
  void aNodeThatIsBehindWithItsOwnShareStepsInOnlyForOneThatHasNoChecker() {
    join(1);
    raise(3);
    behind = (node, job) -> true;
    Job share = plan().split().jobs().get(0);
    down.add(plan().racers(share).get(0));
    assertThat(checkersAfter(60, share)).containsExactly(0, 1);
    down.addAll(plan().racers(share));
    assertThat(checkersAfter(2, share)).contains(2);
  }

  @Test
  void aClusterInOneZonePlacesAsOneWithNone() {
    nameZones(1);
    assertThat(plan().ranking(WHOLE)).isEqualTo(JobPlacement.ranked(WHOLE, members));
  }

  @Test
  void aSlowRacerMakesWayForAnIdleNodeOrElseGoesSecond() {
    ledger.submit(new Command.MarkSlow(ranked.get(0).toString(), true)).join();
    assertThat(plan().racers(WHOLE)).isEqualTo(ranked.subList(1, 3));
    ledger.submit(new Command.MarkSlow(ranked.get(0).toString(), false)).join();

    join(1);
    raise(3);
    Job share = plan().split().jobs().get(0);
    List<Address> racers = plan().racers(share);
    ledger.submit(new Command.MarkSlow(racers.get(0).toString(), true)).join();
    assertThat(plan().racers(share)).containsExactly(racers.get(1), racers.get(0));
  }

  @Test
  void theFirstNodeThatIsFreeKeepsTheSecondRacersSnapshot() {
    pass(10);
    assertThat(keepers()).isEqualTo(Map.of(ranked.get(2), ranked.get(1)));
    down.add(ranked.get(1));

    pass(1);
    down.clear();
    pass(10);
    assertThat(keepers()).as("after a pause").isEqualTo(Map.of(ranked.get(2), ranked.get(1)));
    down.add(ranked.get(2));
    pass(10);
    assertThat(keepers()).isEqualTo(Map.of(ranked.get(3), ranked.get(1)));
    down.add(ranked.get(1));
    pass(30);
    assertThat(keepers()).containsOnlyKeys(ranked.get(4));
  }

  @Test
  void aLargeClusterAsksAboutEachShareOnlyAFewTimesASecond() {
    raise(10);
    join(95);
    pass(2);
    questions = 0;
    pass(10);
    assertThat(questions).isBetween(100, 100 * 8);
  }

  @Test
  void aShareStaysWhereItWasUntilItsNewRacersAreLevel() {
    raise(10);
    pass(1);
    Map<Address, Set<Job>> before = new HashMap<>();
    members.forEach(node -> before.put(node, jobs(node)));
    join(15);
    behind = (node, job) -> !before.getOrDefault(node, Set.of()).contains(job);
    pass(60);
    before.forEach((node, shares) -> assertThat(jobs(node)).containsAll(shares));
    behind = (node, job) -> false;
    pass(20);
    members.forEach(node -> assertThat(jobs(node)).hasSize(1));
  }

  @Test
  void aShareGetsNoThirdRacerUnlessOneIsDown() {
    raise(2);
    Job share = plan().split().jobs().get(0);
    List<Address> ranking = plan().ranking(share);
    behind = (node, job) -> node.equals(ranking.get(0));
    pass(60);
    assertThat(jobs(ranking.get(2))).doesNotContain(share);
    down.add(ranking.get(0));
    pass(2);
    assertThat(jobs(ranking.get(2))).contains(share);
  }

  @Test
  void oneMoreNodeTakesUpAShareWhileNeitherRacerCanGoOn() {
    raise(2);
    Job share = plan().split().jobs().get(0);
    behind = (node, job) -> true;
    troubled = behind;
    assertThat(checkersAfter(10, share)).containsExactly(0, 1);
    assertThat(checkersAfter(60, share)).containsExactly(0, 1, 2);

    List<Address> racers = plan().racers(share);
    behind = (node, job) -> racers.contains(node);
    troubled = behind;
    assertThat(checkersAfter(60, share)).containsExactly(0, 1, 2);

    behind = (node, job) -> false;
    troubled = behind;
    assertThat(checkersAfter(60, share)).containsExactly(0, 1);
  }

  @Test
  void aShareGetsNoThirdRacerWhileOneGoesOn() {
    raise(2);
    Job share = plan().split().jobs().get(0);
    Address first = plan().ranking(share).get(0);
    behind = (node, job) -> true;
    troubled = (node, job) -> node.equals(first);
    assertThat(checkersAfter(60, share)).containsExactly(0, 1);

    // As when some watches wait for memory, and the others are checked.
    behind = (node, job) -> false;
    troubled = (node, job) -> true;
    assertThat(checkersAfter(60, share)).containsExactly(0, 1);
  }
}
