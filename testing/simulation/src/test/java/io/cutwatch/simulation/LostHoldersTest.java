package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Of three nodes, one misses the end of a run before the ledger has recorded it. The second loses
 * its disk, and the third falls silent and is told to leave. Only the hosts know what it holds.
 */
@Tag("slow")
class LostHoldersTest {
  private static final int WORLDS = 10;
  private static final long PATIENCE_MILLIS = 10_000;

  /** For so long, a shipper could still give its confirmed pages to a store that comes back. */
  private static final long SHIPPERS_KEEP_PAGES_MILLIS = 1_250;

  @Test
  void theLeaveEndsOnlyOnceTheSilentNodeIsBack() {
    worlds(PlantedBug.NONE)
        .forEach(
            world -> {
              SimulatedNode silent = loseHolders(world, SHIPPERS_KEEP_PAGES_MILLIS);
              assertThat(finishesLeave(world, silent)).isFalse();

              silent.start();

              assertThat(finishesLeave(world, silent)).isTrue();
              assertThat(world.ledger.run().facts().losses()).isEmpty();
            });
  }

  @Test
  void theLeaveEndsOnceJustWhatTheSilentNodeAloneHasIsGivenUp() {
    worlds(PlantedBug.NONE)
        .forEach(
            world -> {
              SimulatedNode silent = loseHolders(world, SHIPPERS_KEEP_PAGES_MILLIS);
              assertThat(finishesLeave(world, silent)).isFalse();

              assertThatJustItsOwnIsGivenUp(world, silent);
            });
  }

  @Test
  void justWhatItAloneHasIsGivenUpIfTheHoldersGoRightAfterTheyConfirm() {
    var stuck = new LongAdder();
    worlds(PlantedBug.NONE)
        .forEach(
            world -> {
              SimulatedNode silent = loseHolders(world, 0);
              if (!finishesLeave(world, silent)) {
                stuck.increment();
                assertThatJustItsOwnIsGivenUp(world, silent);
              }
            });
    assertThat(stuck.sum()).isPositive();
  }

  private static void assertThatJustItsOwnIsGivenUp(World world, SimulatedNode silent) {
    new WriteOffs(world, world.nodes.get(0)).acceptLoss(silent);

    assertThat(finishesLeave(world, silent)).isTrue();
    for (FakeSpool spool : world.spools.values()) {
      long kept = world.custody.firstMissing(world.ledger.memberNodes(), spool);
      assertThat(world.promises.namedLostFrom(spool))
          .isEqualTo(kept < spool.everReleased() ? kept : Long.MAX_VALUE);
    }
  }

  /** The leave may end without the silent node, if the shippers still had what it alone held. */
  @Test
  void nothingIsLostIfTheHoldersGoRightAfterTheyConfirm() {
    worlds(PlantedBug.NONE)
        .forEach(
            world -> {
              SimulatedNode silent = loseHolders(world, 0);
              if (!finishesLeave(world, silent)) {
                silent.start();
                assertThat(finishesLeave(world, silent)).isTrue();
              }
              assertThat(world.ledger.run().facts().losses()).isEmpty();
            });
  }

  @ParameterizedTest
  @EnumSource(names = {"HOSTS_REPORT_NOTHING", "WORD_OUTLIVES_ITS_ROUND"})
  void theInvariantCatchesAPlantedBug(PlantedBug bug) {
    for (long waitMillis : List.of(0L, SHIPPERS_KEEP_PAGES_MILLIS)) {
      assertThatThrownBy(
              () -> worlds(bug).forEach(each -> finishesLeave(each, loseHolders(each, waitMillis))))
          .hasMessageContaining("was removed with a copy");
    }
  }

  private static Stream<World> worlds(PlantedBug bug) {
    return LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(seed -> new World(seed, bug))
        .filter(world -> world.ledger.members().size() == 3 && !world.retention.enabled)
        .filter(world -> !world.scenario.unfinished().isEmpty())
        .limit(WORLDS);
  }

  /** Returns the silent node. A leave that was called off has left the stores' earlier words. */
  private static SimulatedNode loseHolders(World world, long waitMillis) {
    SimulatedNode behind = world.nodes.get(0);
    SimulatedNode wiped = world.nodes.get(1);
    SimulatedNode silent = world.nodes.get(2);
    world.faulty = false;
    world.time.afterEachEvent(world.custody::check);
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    world.time.runFor(1_000);
    world.ledger.apply(new Command.BeginLeave(silent.id));
    world.time.runFor(1_500);
    world.ledger.enrol(List.of(silent));
    world.time.runFor(1_500);
    behind.kill();
    new Application(world).schedule(500);
    assertThat(
            world.time.runUntil(
                () ->
                    world.spools.values().stream()
                        .allMatch(spool -> spool.everReleased() == spool.history.bytes().length),
                PATIENCE_MILLIS))
        .isTrue();
    if (waitMillis > 0) {
      world.time.runFor(waitMillis);
    }
    world.promises.diskDamaged(wiped);
    wiped.losePower();
    wiped.replaceDisk(new FakeDisk(world.random, world.bug));
    silent.kill();
    behind.start();
    wiped.start();
    world.ledger.apply(new Command.BeginLeave(silent.id));
    return silent;
  }

  private static boolean finishesLeave(World world, SimulatedNode leaver) {
    boolean finished =
        world.time.runUntil(
            () -> world.ledger.tryToApply(new Command.FinishLeave(leaver.id)), PATIENCE_MILLIS);
    world.custody.check();
    return finished;
  }
}
