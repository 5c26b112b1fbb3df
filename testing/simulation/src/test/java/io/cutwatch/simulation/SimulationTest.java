package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.oracle.Scenarios;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dsimulation.first=S -Dsimulation.seeds=N} runs other seeds, or replays one. */
class SimulationTest {
  private static final int SEEDS_FOR_A_PLANTED_BUG = 150;

  @Test
  void promisesHoldUnderFaultsAndVerdictsFollowTheHealing() {
    runSeeds(Story.ANY_FAULT, 40);
  }

  @Test
  void noChangeOfMembersLosesConfirmedHistory() {
    runSeeds(Story.CHANGING_MEMBERS, 40);
  }

  @Test
  void noMoveOfAShareOrASnapshotChangesAnAnswer() {
    runSeeds(Story.SPREADING, 40);
  }

  /** Its seeds are longer, so it plays a quarter as many. */
  @Test
  void noTrimChangesAnAnswer() {
    long seeds = (Long.getLong("simulation.seeds", 80) + 3) / 4;
    runExactly(Story.TRIMMING, 0, seeds);
  }

  @Test
  @Tag("slow")
  void thatStoryMakesBasesTrimsKeepsEvidenceAndBorrowsSnapshots() {
    List<World> ends =
        LongStream.range(0, 20)
            .parallel()
            .mapToObj(seed -> Simulation.play(seed, Story.TRIMMING, PlantedBug.NONE))
            .toList();

    assertThat(ends)
        .filteredOn(world -> world.retention.oldest().number() > 0)
        .hasSizeGreaterThanOrEqualTo(10)
        .anyMatch(world -> world.ledger.run().retention().evidenceBytes() > 0)
        .anyMatch(world -> world.diary().contains("borrows a snapshot"));
  }

  /** Its seeds are longer still, so it plays a twentieth as many. */
  @Test
  void forgettingEndedProcessesChangesNoAnswer() {
    runExactly(Story.FORGETTING, 0, (Long.getLong("simulation.seeds", 80) + 19) / 20);
  }

  @Test
  @Tag("slow")
  void theStoryOfForgettingForgetsProcessesInManySeeds() {
    assertThat(
            LongStream.range(0, 20)
                .parallel()
                .mapToObj(seed -> Simulation.play(seed, Story.FORGETTING, PlantedBug.NONE))
                .filter(world -> world.retention.oldest().generation() > 0)
                .count())
        .isGreaterThanOrEqualTo(5);
  }

  @Test
  void nothingConfirmedIsLostWithAZoneOrOnItsWayFromAStandIn() {
    runSeeds(Story.SILENT_HOLDERS, 20);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANY_FAULT", "SPREADING"})
  void watchesOnKeysWithPartsKeepThePromises(Story story) {
    runSeeds(story, Scenarios.WITH_TOKENS, 8);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANY_FAULT", "SPREADING"})
  void watchesOnGaugesKeepThePromises(Story story) {
    runSeeds(story, Scenarios.WITH_GAUGES, 8);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANY_FAULT", "SPREADING"})
  void watchesOnHoldsKeepThePromises(Story story) {
    runSeeds(story, Scenarios.WITH_HOLD_WATCHES, 8);
  }

  @Test
  @Tag("slow")
  void catchesCopiesThatShareAZone() {
    assertThat(Campaign.shows(" zones", 500, Story.SILENT_HOLDERS, PlantedBug.ZONES_IGNORED))
        .isTrue();
  }

  private static void runSeeds(Story story, long usually) {
    runSeeds(story, 0, usually);
  }

  private static void runSeeds(Story story, long from, long usually) {
    runExactly(story, from, Long.getLong("simulation.seeds", usually));
  }

  private static void runExactly(Story story, long from, long seeds) {
    long first = Long.getLong("simulation.first", from);

    Campaign.Outcome outcome = Campaign.run(first, seeds, story, PlantedBug.NONE);

    List<AssertionError> failures = outcome.failures();
    System.out.printf("%d seeds, %d events, %d failed%n", seeds, outcome.events(), failures.size());
    failures.stream().limit(50).forEach(failure -> System.out.println(failure.getMessage()));
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void aSeedReplaysExactly(Story story) {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(outcome(seed, story)).isEqualTo(outcome(seed, story));
    }
  }

  private static String outcome(long seed, Story story) {
    return Campaign.run(seed, 1, story, PlantedBug.NONE).toString();
  }

  @ParameterizedTest
  @CsvSource({
    "CONFIRM_BEFORE_SYNC, confirmed bytes are safe on only",
    "UNSYNCED_DIRECTORY, confirmed bytes are safe on only",
    "CHECKPOINT_AHEAD_OF_DETECTION, missed a match",
    "SIGHTING_OF_THE_DEAD, a false sighting",
    "SPOOL_KNOWN_BY_NAME, every host is confirmed, but none has listed"
  })
  @Tag("slow")
  void catchesAPlantedBug(PlantedBug bug, String symptom) {
    List<AssertionError> failures =
        Campaign.run(0, SEEDS_FOR_A_PLANTED_BUG, Story.ANY_FAULT, bug).failures();

    System.out.printf("%s failed %d of %d seeds%n", bug, failures.size(), SEEDS_FOR_A_PLANTED_BUG);
    assertThat(failures).anyMatch(failure -> String.valueOf(failure).contains(symptom));
  }

  /** {@link LostHoldersTest} has two more, which random faults seldom reach. */
  @ParameterizedTest
  @CsvSource({
    "LEAVE_WITHOUT_EVIDENCE, was removed with",
    "READ_BACK_FROM_CACHE, was removed with",
    "SURVEY_SKIPS_A_NODE, but the nodes that answer have it"
  })
  @Tag("slow")
  void catchesABugThatIsPlantedInALeave(PlantedBug bug, String symptom) {
    assertThat(Campaign.shows(symptom, 3_000, Story.CHANGING_MEMBERS, bug)).isTrue();
  }
}
