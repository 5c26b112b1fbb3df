package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.leaver;
import static io.cutwatch.store.SteppedStore.member;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One store of three, as it passes pages on and as it is passed them. */
class RelayTest {
  private final TestLink toShipper = new TestLink();
  private final TestLink toC = new TestLink();
  private SteppedStore node;
  private Link.Handler shipper;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c");
    shipper = node.shipper(toShipper);
    long placement = node.store.catalog.placement().fingerprint();
    node.store
        .accept(toC)
        .received(new Message.Follow("c", placement, List.of(), List.of(), List.of()));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theFramesOfManyHostsGoOnAsOneAndShareASync() {
    List<Link.Handler> hosts =
        IntStream.range(0, 20).mapToObj(host -> node.shipper(new TestLink())).toList();
    for (int host = 0; host < hosts.size(); host++) {
      hosts.get(host).received(new Message.Pages(List.of(stretch(host, 0)), 0, 0, Handling.RELAY));
    }
    ship(0, 0, Handling.PLAIN);
    node.work();

    assertThat(toC.sent(Message.Relayed.class))
        .singleElement()
        .matches(frame -> frame.stretches().size() == 20);
    assertThat(node.disk.syncs).isOne();
  }

  @Test
  void aStoreThatIsBehindTheShipperPassesNothingOn() {
    ship(0, 1, Handling.RELAY);
    node.work();

    assertThat(toC.sent(Message.Relayed.class)).isEmpty();
  }

  @Test
  void aLeaverThatHasNotHeardOfItsLeaveIsPassedNothing() {
    node.beginEpoch(1, member("a"), member("b"), leaver("c"));
    ship(0, 1, Handling.RELAY);
    node.work();

    assertThat(toC.sent(Message.Relayed.class)).isEmpty();
  }

  @Test
  void aRelayedPageThatFollowsAHoleWaitsToBeFetched() {
    ship(0, 0, Handling.PLAIN);
    relay(1);
    node.fromPeer("b", new Message.Positions(List.of(position(4, 3))));
    relay(3);
    node.nowMillis += 200;
    node.fromPeer("b", new Message.Positions(List.of(position(4, 4))));

    assertThat(node.linkTo("b").sent(Message.FetchPages.class))
        .containsExactly(new Message.FetchPages(List.of(position(2, 0))));
  }

  @Test
  void aShipperHearsOnlyWhenItsRelayedPagesStopAndNotForLong() {
    ship(0, 0, Handling.PLAIN);
    node.fromPeer("b", new Message.Positions(List.of(position(1, 0))));
    node.ticks(1);
    toShipper.sent.clear();
    for (int number = 1; number < 20; number++) {
      relay(number);
      node.nowMillis += 50;
      node.store.tick();
    }
    assertThat(toShipper.sent).isEmpty();

    node.ticks(1);
    assertThat(toShipper.sent).containsExactly(new Message.Lull(position(20, 1)));
    node.ticks(20);
    assertThat(toShipper.sent).hasSize(4);
  }

  @Test
  void aShipperThatPressesWithPagesThatWereRelayedHearsAtOnce() {
    ship(0, 0, Handling.PLAIN);
    relay(1);
    ship(1, 0, Handling.PRESSING);

    assertThat(toShipper.sent(Message.Positions.class))
        .containsExactly(new Message.Positions(List.of(position(2, 0))));
  }

  @Test
  void aStoreThatHasJustStartedIsMoreBurdenedThanOneThatChecks() {
    node.ticks(1);
    int cold = burden();
    node.store.mirror(RUN, true);
    node.ticks(200);

    assertThat(burden()).isOne().isLessThan(cold);
  }

  @Test
  void aStoreIsMoreBurdenedThanOneThatChecksForAsLongAsItsNodeIsSlow() {
    node.store.setSlow(true);
    node.ticks(200);
    int slow = burden();
    node.store.setSlow(false);
    node.store.mirror(RUN, true);
    node.ticks(1);

    assertThat(burden()).isOne().isLessThan(slow);
  }

  private int burden() {
    List<Message.Hints> hints = toShipper.sent(Message.Hints.class);
    return hints.get(hints.size() - 1).burden();
  }

  private void ship(int number, long epoch, Handling handling) {
    shipper.received(new Message.Pages(List.of(stretch(99, number)), 0, epoch, handling));
  }

  private void relay(int number) {
    node.fromPeer("b", new Message.Relayed(List.of(stretch(99, number)), 0));
    node.work();
  }

  private static Message.Position position(long held, long confirmed) {
    return new Message.Position(new StreamId(RUN, 0, 99), held, confirmed);
  }

  private static Stretch stretch(int host, int number) {
    return new Stretch(
        new StreamId(RUN, 0, host), 0, number, List.of(page(4L * host, number, 1, 0)));
  }
}
