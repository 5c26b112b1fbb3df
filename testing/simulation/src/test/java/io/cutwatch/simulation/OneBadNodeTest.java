package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.disk.StoreLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fault that never ends, on one node: the others must carry on without waiting for it. */
@Tag("slow")
class OneBadNodeTest {
  /** A real one has 8 MiB. */
  private static final int ROOMY_WINDOW_BYTES = 4_096;

  /** The shipper takes a moment to turn to the third store. */
  private static final long TURNING_MILLIS = 800;

  static Stream<Named<BiConsumer<World, SimulatedNode>>> faults() {
    return Stream.of(
        Named.of("power loss", (world, node) -> node.losePower()),
        Named.of("pause", (world, node) -> node.life.setPaused(true)),
        Named.of("full disk", (world, node) -> node.disk.full = true),
        Named.of("slow disk", (world, node) -> node.slowDisk = true),
        Named.of(
            "deaf to shippers",
            (world, node) -> world.hosts.forEach(host -> world.network.cut(host.name, node.name))),
        Named.of(
            "unheard by peers",
            (world, node) -> world.nodes.forEach(peer -> world.network.cut(node.name, peer.name))));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void theOthersConfirmEverythingAsSoonAsTheyWouldHave(BiConsumer<World, SimulatedNode> fault) {
    int clusters = 0;
    for (long seed = 0; seed < 45; seed++) {
      if (new World(seed, PlantedBug.NONE).ledger.members().size() >= 3) {
        clusters++;
        assertNoLater(seed, fault, UnaryOperator.identity(), ROOMY_WINDOW_BYTES);
      }
    }
    assertThat(clusters).isPositive();
  }

  /**
   * These seeds give a store room for 128 or 256 unconfirmed bytes. That fills at once and clears
   * only at its peers' ticks, so it sets the pace, which two stores cannot keep as well as three.
   */
  @ParameterizedTest
  @MethodSource("faults")
  void soTheyDoInCrampedWorldsOnceTheLogHasItsRealSize(BiConsumer<World, SimulatedNode> fault) {
    for (long seed : List.of(69, 80, 110)) {
      assertNoLater(seed, fault, OneBadNodeTest::withRealLog, ROOMY_WINDOW_BYTES);
    }
  }

  private static StoreLimits withRealLog(StoreLimits tiny) {
    return new StoreLimits(
        tiny.blockBytes(),
        tiny.minLogBytes(),
        StoreLimits.DEFAULT.maxLogBytes(),
        tiny.maxUnsyncedBytes(),
        tiny.mergeWidth(),
        tiny.surplusMillis());
  }

  /**
   * A shipper with pages of 8 or 16 bytes never stands still for the bad node. It takes no longer
   * in all either, unless its many pages fill a cramped log, which then sets the pace as above.
   */
  @ParameterizedTest
  @MethodSource("faults")
  void aShipperWithATinyWindowPausesNoLonger(BiConsumer<World, SimulatedNode> fault) {
    BiConsumer<World, SimulatedNode> none = (world, node) -> {};
    for (long seed = 0; seed < 45; seed++) {
      if (new World(seed, PlantedBug.NONE).ledger.members().size() >= 3) {
        assertThat(longestPauseMillis(seed, fault))
            .as("the pause of seed %d, in simulated time", seed)
            .isLessThanOrEqualTo(longestPauseMillis(seed, none) + TURNING_MILLIS);
        assertNoLater(seed, fault, OneBadNodeTest::withRealLog, 0);
      }
    }
  }

  /** With whatever window and log the seed draws. */
  @ParameterizedTest
  @MethodSource("faults")
  void theWorldsTakeNoLongerAsTheyAreDrawn(BiConsumer<World, SimulatedNode> fault) {
    for (long seed = 0; seed < 45; seed++) {
      if (new World(seed, PlantedBug.NONE).ledger.members().size() >= 3) {
        assertNoLater(seed, fault, UnaryOperator.identity(), 0);
      }
    }
  }

  /** Of any spool that has bytes to free. */
  private static long longestPauseMillis(long seed, BiConsumer<World, SimulatedNode> fault) {
    World world = start(seed, UnaryOperator.identity(), 0);
    // A registration that the bad node had is repeated only after a second, whatever the window.
    world.time.runUntil(() -> world.ledger.hosts().size() == world.hosts.size(), 60_000);
    world.time.runFor(300);
    fault.accept(world, world.nodes.get(0));
    Map<FakeSpool, Long> freed = new HashMap<>();
    Map<FakeSpool, Long> movedMillis = new HashMap<>();
    var longest = new AtomicLong();
    world.time.afterEachEvent(
        () -> {
          for (FakeSpool spool : world.spools.values()) {
            Long before = freed.put(spool, spool.everReleased());
            if (before == null || before != spool.everReleased() || before == spool.length()) {
              movedMillis.put(spool, world.time.millis());
            }
            longest.accumulateAndGet(world.time.millis() - movedMillis.get(spool), Math::max);
          }
        });
    awaitRelease(world, seed);
    return longest.get();
  }

  @Test
  void aDisplacedStoreStandsInForANewcomerThatHasNotCaughtUp() {
    int clusters = 0;
    for (long seed = 0; seed < 60; seed++) {
      World world = start(seed, UnaryOperator.identity(), 0);
      world.time.runFor(1_200);
      if (world.ledger.members().size() >= 3
          && world.spools.values().stream().allMatch(spool -> spool.everReleased() > 0)) {
        clusters++;
        world.ledger.enrol(List.of(world.nodes.get(world.ledger.members().size())));
        world.time.runFor(300);
        world.nodes.get(0).losePower();

        awaitRelease(world, seed);
      }
    }
    assertThat(clusters).isPositive();
  }

  private static void assertNoLater(
      long seed,
      BiConsumer<World, SimulatedNode> fault,
      UnaryOperator<StoreLimits> limits,
      int leastWindowBytes) {
    long healthyMillis =
        millisUntilAllIsReleased(seed, (world, node) -> {}, limits, leastWindowBytes);
    assertThat(millisUntilAllIsReleased(seed, fault, limits, leastWindowBytes))
        .as("seed %d, in simulated time", seed)
        .isLessThanOrEqualTo(healthyMillis + TURNING_MILLIS);
  }

  private static long millisUntilAllIsReleased(
      long seed,
      BiConsumer<World, SimulatedNode> fault,
      UnaryOperator<StoreLimits> limits,
      int leastWindowBytes) {
    World world = start(seed, limits, leastWindowBytes);
    world.time.after(500, () -> fault.accept(world, world.nodes.get(0)));
    awaitRelease(world, seed);
    return world.time.millis();
  }

  private static World start(long seed, UnaryOperator<StoreLimits> limits, int leastWindowBytes) {
    World world = new World(seed, PlantedBug.NONE);
    world.limits = limits.apply(world.limits);
    world.leastWindowBytes = leastWindowBytes;
    world.faulty = false;
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    new Application(world).schedule(2_000);
    return world;
  }

  private static void awaitRelease(World world, long seed) {
    boolean released =
        world.time.runUntil(
            () ->
                world.spools.values().stream()
                    .allMatch(spool -> spool.everReleased() == spool.history.bytes().length),
            60_000);
    assertThat(released).as("seed %d", seed).isTrue();
  }
}
