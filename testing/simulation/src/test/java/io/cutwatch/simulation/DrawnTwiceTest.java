package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Gap;
import io.cutwatch.properties.Recording;
import java.util.Collections;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Amid faults, a process on a further host draws the id of one that the run has or has forgotten.
 * {@link Promises} sees to it that no store takes a byte of its history.
 */
@Tag("slow")
class DrawnTwiceTest {
  private static final int SEEDS = 12;
  private static final long RUN_MILLIS = 12_000;
  private static final long HEALING_MILLIS = 120_000;

  @ParameterizedTest
  @CsvSource({"ANY_FAULT, false", "FORGETTING, false", "FORGETTING, true"})
  void noLaterMatchIsReportedAndEveryWatchEndsWithTheGap(Story story, boolean forgotten) {
    int collisions = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      World world = new World(seed, PlantedBug.NONE, story);
      Predicate<FakeSpool> isTarget =
          forgotten ? world.retention::hasForgotten : spool -> spool.everReleased() > 0;
      try {
        collisions += play(world, story, isTarget, seed % 2 == 0) ? 1 : 0;
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e + "\n" + world.diary(), e);
      } finally {
        world.nodes.forEach(SimulatedNode::end);
      }
    }
    assertThat(collisions).isGreaterThanOrEqualTo(SEEDS / 4);
  }

  /** Returns false if no history became a target in time. */
  private static boolean play(
      World world, Story story, Predicate<FakeSpool> isTarget, boolean sameName) {
    var operator = new Operator(world, false);
    var saboteur = new Saboteur(world, story, operator);
    world.time.afterEachEvent(world.custody::check);
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    new Application(world).scheduleWithinARun(RUN_MILLIS);
    saboteur.schedule(RUN_MILLIS, RUN_MILLIS);
    world.time.runUntil(() -> world.spools.values().stream().anyMatch(isTarget), RUN_MILLIS - 1);
    Optional<FakeSpool> target = world.spools.values().stream().filter(isTarget).findFirst();
    if (target.isEmpty()) {
      return false;
    }
    SimulatedHost host = hostOfATwin(world, target.get(), sameName);
    host.startShipper();
    if (!world.time.runUntil(() -> isKnown(world), RUN_MILLIS - world.time.millis())) {
      return false;
    }
    world.promises.historyLost();
    int detections = world.ledger.detections().size();
    world.time.runFor(RUN_MILLIS + 1 - world.time.millis());
    saboteur.heal();
    for (long end = world.time.millis() + HEALING_MILLIS; !hasEnded(world); ) {
      assertThat(world.time.millis()).as("it ends").isLessThan(end);
      operator.tidyUp();
      host.restartIfAllSeedsLeft();
      world.time.runUntil(() -> hasEnded(world), 5_000);
    }
    assertThat(world.ledger.detections()).hasSize(detections);
    for (RunWatch watch : world.ledger.run().watches()) {
      assertThat(watch.conclusion().gaps())
          .map(Gap::reason)
          .anyMatch(gap -> gap.contains(Gap.OF_A_COLLISION));
    }
    world.promises.checkDurability();
    return true;
  }

  private static SimulatedHost hostOfATwin(World world, FakeSpool first, boolean sameName) {
    long id = first.history.id();
    String name = sameName ? first.process() : "twin";
    byte[] bytes = new byte[2 * first.history.bytes().length];
    world.random.nextBytes(bytes);
    var history =
        new Recording.History(id, name, name, bytes, true, false, Collections.emptyNavigableMap());
    var twin = new FakeSpool(history, world.time, world.bug);
    twin.end();
    var host = new SimulatedHost("host-of-the-twin", World.RUN, world);
    host.spools.put(id, twin);
    return host;
  }

  private static boolean isKnown(World world) {
    return world.ledger.run().facts().losses().stream()
        .anyMatch(l -> l.cause().contains(Gap.OF_A_COLLISION));
  }

  private static boolean hasEnded(World world) {
    return world.ledger.run().facts().hasEveryList()
        && world.ledger.run().watches().stream().allMatch(watch -> watch.conclusion() != null);
  }
}
