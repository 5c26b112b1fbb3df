package io.cutwatch.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Presence;
import io.cutwatch.node.handover.AbsenceMarker;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.ClusterView;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders of a history fall silent in the middle of a run. All times are simulated. */
@Tag("slow")
class SilentHoldersTest {
  private static final int WORLDS = 20;
  private static final int REAL_WINDOW_BYTES = 8 << 20;
  private static final long FAULT_MILLIS = 2_000;
  private static final long END_MILLIS = 2_500;
  private static final long PATIENCE_MILLIS = 120_000;

  static Stream<Named<BiConsumer<World, SimulatedNode>>> silences() {
    return Stream.of(
        Named.of("kill", (world, node) -> node.kill()),
        Named.of("power loss", (world, node) -> node.losePower()),
        Named.of("pause", (world, node) -> node.life.setPaused(true)),
        Named.of("full disk", (world, node) -> node.disk.full = true),
        Named.of(
            "deaf to shippers",
            (world, node) -> world.hosts.forEach(host -> world.network.cut(host.name, node.name))));
  }

  @ParameterizedTest
  @MethodSource("silences")
  void standInsHaveConfirmedAllWithinASecond(BiConsumer<World, SimulatedNode> silence) {
    worlds()
        .forEach(
            world -> {
              victims(world).forEach(node -> silence.accept(world, node));
              await(world, 1_000, () -> isAllReleased(world));
              world.promises.checkDurability();
            });
  }

  /** A shipper that is short of memory leaves the third copy to a repair, which must come first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesOfDeadNodesReturnToThreeAndGoBackWhenTheNodesDo(boolean shortOfMemory) {
    worlds(shortOfMemory ? 0 : REAL_WINDOW_BYTES)
        .forEach(
            world -> {
              if (shortOfMemory) {
                await(world, 2_000, () -> hasThreeCopies(world));
              }
              List<SimulatedNode> dead = victims(world).subList(0, 2);
              dead.forEach(SimulatedNode::losePower);
              List<SimulatedNode> living = allBut(world, dead);

              await(
                  world,
                  PATIENCE_MILLIS,
                  () ->
                      absent(world) == dead.size()
                          && isAllReleased(world)
                          && world.promises.missingCopy(living).isEmpty());

              dead.forEach(SimulatedNode::start);
              await(world, PATIENCE_MILLIS, () -> world.promises.outstanding().isEmpty());
            });
  }

  /** The holders have the start, and cannot fetch the rest. Stand-ins have only the rest. */
  @Test
  void aRunThatNoStoreHasWholeIsCheckedAfterEverythingRestarts() {
    worlds()
        .filter(world -> victims(world).size() == 3)
        .forEach(
            world -> {
              world.nodes.forEach(node -> node.checks = false);
              List<SimulatedNode> full = victims(world);
              full.forEach(node -> node.disk.full = true);
              await(world, PATIENCE_MILLIS, () -> isAllReleased(world));

              List<SimulatedNode> others = allBut(world, full);
              others.forEach(SimulatedNode::losePower);
              full.forEach(SimulatedNode::kill);
              others.get(0).checks = true;
              world.ledger.memberNodes().forEach(SimulatedNode::start);

              await(world, PATIENCE_MILLIS, () -> world.ledger.run().concluded());
              full.forEach(node -> node.disk.full = false);
              await(world, PATIENCE_MILLIS, () -> world.promises.outstanding().isEmpty());
            });
  }

  @Test
  void aBrokenLinkBetweenTwoNodesMovesNoCopies() {
    worlds()
        .forEach(
            world -> {
              long epoch = world.ledger.state().epoch();
              world.network.cut(world.nodes.get(0).name, world.nodes.get(1).name);

              world.time.runFor(2 * world.patience.toMillis());

              assertThat(world.ledger.log())
                  .extracting(SimulatedLedger.Entry::command)
                  .contains(new Command.SetPresence(world.nodes.get(1).id, Presence.CHALLENGED));
              assertThat(world.ledger.state().epoch()).isEqualTo(epoch);
            });
  }

  private static Stream<World> worlds() {
    return worlds(0);
  }

  /** Each has run until just before the fault, with the stores' real sizes and patience. */
  private static Stream<World> worlds(int leastWindowBytes) {
    return LongStream.range(0, WORLDS)
        .parallel()
        .mapToObj(
            seed -> {
              World world = new World(seed, PlantedBug.NONE, Story.SILENT_HOLDERS);
              StoreLimits real = StoreLimits.DEFAULT;
              world.limits =
                  new StoreLimits(
                      world.limits.blockBytes(),
                      world.limits.minLogBytes(),
                      real.maxLogBytes(),
                      real.maxUnsyncedBytes(),
                      real.mergeWidth(),
                      world.limits.surplusMillis());
              world.patience = AbsenceMarker.PATIENCE;
              world.leastWindowBytes = leastWindowBytes;
              world.faulty = false;
              world.time.afterEachEvent(world.custody::check);
              world.ledger.memberNodes().forEach(SimulatedNode::start);
              world.hosts.forEach(SimulatedHost::startShipper);
              world.time.runFor(1_000);
              new Application(world).schedule(END_MILLIS);
              world.time.runFor(FAULT_MILLIS);
              while (!world.ledger.hasRun()) {
                world.time.runFor(1); // No limit can be counted from before the run has started.
              }
              return world;
            });
  }

  /** Those of the history that has the most still to come. The ledger keeps its majority. */
  private static List<SimulatedNode> victims(World world) {
    FakeSpool busiest =
        Collections.max(
            world.spools.values(),
            Comparator.comparingLong(spool -> spool.history.bytes().length - spool.length()));
    List<SimulatedNode> holders = world.ledger.holdersOf(busiest.history.id());
    return holders.subList(0, Math.min(3, (world.ledger.members().size() - 1) / 2));
  }

  private static List<SimulatedNode> allBut(World world, List<SimulatedNode> some) {
    return world.ledger.memberNodes().stream().filter(node -> !some.contains(node)).toList();
  }

  private static long absent(World world) {
    return world.ledger.members().stream().filter(ClusterView.Member::absent).count();
  }

  private static boolean hasThreeCopies(World world) {
    return world.spools.values().stream()
        .allMatch(
            spool ->
                world.ledger.holdersOf(spool.history.id()).stream()
                    .allMatch(
                        node ->
                            world.promises.serves(
                                requireNonNull(node.store()),
                                spool,
                                world.promises.start(spool),
                                world.promises.confirmed(spool))));
  }

  private static boolean isAllReleased(World world) {
    return world.spools.values().stream()
        .allMatch(spool -> spool.everReleased() == spool.history.bytes().length);
  }

  private static void await(World world, long millis, BooleanSupplier condition) {
    assertThat(world.time.runUntil(condition, millis))
        .as(() -> world + ": " + world.diary())
        .isTrue();
  }
}
