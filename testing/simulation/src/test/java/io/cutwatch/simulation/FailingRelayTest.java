package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The store that relays a host's pages fails for good, at each step of one page's way. */
@Tag("slow")
class FailingRelayTest {
  private static final int SEEDS = 12;
  private static final long APPLICATION_MILLIS = 6_000;
  private static final long SETTLED_MILLIS = 3_000;

  /** The longest that a failure may add to the time that bytes take to be confirmed. */
  private static final long MOST_DELAY_MILLIS = 400;

  /** What is just about to be delivered. */
  private enum Step {
    THE_HOSTS_FRAME,
    THE_FIRST_RELAYED_FRAME,
    THE_SECOND_RELAYED_FRAME,
    ITS_WORD_TO_A_PEER,
    ITS_WORD_TO_THE_HOST
  }

  static Stream<Named<BiConsumer<World, SimulatedNode>>> faults() {
    return Stream.concat(
        OneBadNodeTest.faults(),
        Stream.of(
            Named.of("kill", (world, node) -> node.kill()),
            Named.of(
                "unheard by hosts",
                (world, node) ->
                    world.hosts.forEach(host -> world.network.cut(node.name, host.name))),
            Named.of(
                "deaf to peers",
                (world, node) ->
                    world.nodes.forEach(peer -> world.network.cut(peer.name, node.name)))));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void theOtherStoresHaveEachByteConfirmedAMomentLater(BiConsumer<World, SimulatedNode> fault) {
    int worlds = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      if (new World(seed, PlantedBug.NONE).ledger.members().size() >= 3) {
        worlds++;
        long healthyMillis = new Play(seed, Step.THE_HOSTS_FRAME, (world, node) -> {}).run();
        for (Step step : Step.values()) {
          assertThat(new Play(seed, step, fault).run())
              .as("seed %d, at %s", seed, step)
              .isLessThanOrEqualTo(healthyMillis + MOST_DELAY_MILLIS);
        }
      }
    }
    assertThat(worlds).isPositive();
  }

  private static final class Play implements FakeNetwork.Tap {
    private record Written(FakeSpool spool, long length, long atMillis) {}

    private final World world;
    private final Step step;
    private final BiConsumer<World, SimulatedNode> fault;
    private final Map<FakeSpool, Long> lengths = new HashMap<>();
    private final List<Written> unconfirmed = new ArrayList<>();
    private @Nullable SimulatedNode relay;
    private int relayedFrames;
    private boolean struck;
    private long longestMillis;

    Play(long seed, Step step, BiConsumer<World, SimulatedNode> fault) {
      world = new World(seed, PlantedBug.NONE);
      this.step = step;
      this.fault = fault;
    }

    /** Returns the longest that any byte took, from its spool to a sound store's readers. */
    long run() {
      world.limits = StoreLimits.DEFAULT;
      world.leastWindowBytes = 1 << 20;
      world.faulty = false;
      world.network.tap = this;
      world.time.afterEachEvent(world.custody::check);
      world.ledger.memberNodes().forEach(SimulatedNode::start);
      world.hosts.forEach(SimulatedHost::startShipper);
      new Application(world).scheduleWithinARun(2 * APPLICATION_MILLIS);
      world.time.runFor(SETTLED_MILLIS);
      while (world.time.millis() < APPLICATION_MILLIS) {
        world.time.runFor(10);
        look();
      }
      assertThat(struck).as("%s reached %s", world, step).isTrue();
      world.promises.checkDurability();
      world.nodes.forEach(SimulatedNode::end);
      return longestMillis;
    }

    private void look() {
      long now = world.time.millis();
      Map<Long, Long> confirmed = new HashMap<>();
      for (SimulatedNode node : world.ledger.memberNodes()) {
        var store = node.store();
        if (store != null && !(struck && node == relay)) {
          store.histories(
              World.RUN, (run, id, length, alive) -> confirmed.merge(id, length, Math::max));
        }
      }
      for (FakeSpool spool : world.spools.values()) {
        if (!Long.valueOf(spool.length()).equals(lengths.put(spool, spool.length()))) {
          unconfirmed.add(new Written(spool, spool.length(), now));
        }
      }
      unconfirmed.removeIf(
          each -> confirmed.getOrDefault(each.spool.history.id(), 0L) >= each.length);
      unconfirmed.forEach(each -> longestMillis = Math.max(longestMillis, now - each.atMillis));
    }

    @Override
    public void isDue(String from, String to, Message message) {
      if (relay == null
          && world.time.millis() >= SETTLED_MILLIS
          && message instanceof Message.Pages pages
          && pages.handling() == Handling.RELAY) {
        relay = world.nodes.stream().filter(node -> node.name.equals(to)).findAny().orElseThrow();
      }
      if (relay != null && !struck && hasCome(from.equals(relay.name), to, message)) {
        struck = true;
        fault.accept(world, relay);
      }
    }

    private boolean hasCome(boolean fromRelay, String to, Message message) {
      relayedFrames += fromRelay && message instanceof Message.Relayed ? 1 : 0;
      boolean itsWord = fromRelay && relayedFrames >= 2 && message instanceof Message.Positions;
      boolean toAHost = world.hosts.stream().anyMatch(host -> host.name.equals(to));
      return switch (step) {
        case THE_HOSTS_FRAME -> true;
        case THE_FIRST_RELAYED_FRAME -> relayedFrames == 1;
        case THE_SECOND_RELAYED_FRAME -> relayedFrames == 2;
        case ITS_WORD_TO_A_PEER -> itsWord && !toAHost;
        case ITS_WORD_TO_THE_HOST -> itsWord && toAHost;
      };
    }
  }
}
