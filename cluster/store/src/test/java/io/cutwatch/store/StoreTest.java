package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.member;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.LocalDisk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One store of a two-node cluster, which mirrors the run. */
class StoreTest {
  private static final long HISTORY = 42;
  private static final StreamId STREAM = new StreamId(RUN, Placement.groupOf(HISTORY), 7);
  private static final StoreLimits LIMITS = new StoreLimits(16, 1_000, 1_000, 100, 4, 1_000);

  @TempDir Path directory;

  private final TestLink shipperLink = new TestLink();
  private SteppedStore node;
  private Link.Handler shipper;

  @BeforeEach
  void start() throws IOException {
    node = new SteppedStore(new CountingDisk(directory), LIMITS, "b");
    node.store.mirror(RUN, true);
    shipper = node.shipper(shipperLink);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aPageSyncedHereAloneIsNotServed() {
    ship(0, page(HISTORY, 0, 10, 0));
    node.ticks(2);

    assertThat(node.growth).isEmpty();
    assertThatThrownBy(() -> node.assertServes(RUN, HISTORY, 0, 1))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aPageIsHandedOnUncopiedOnceBothStoresHaveSynced() {
    Page first = page(HISTORY, 0, 7, 111);
    ship(0, first, page(HISTORY, 7, 3, 222));
    peerHolds(1);
    assertThat(node.growth).isEmpty();

    node.work();

    assertThat(node.growth).containsExactly("7 alive 111");
    assertThat(node.pages.get(0).bytes()).isSameAs(first.bytes());
    node.assertServes(RUN, HISTORY, 0, 7);
  }

  @Test
  void aClaimEndsWithItsLink() {
    peerHolds(1);
    node.peers.values().forEach(Link.Handler::closed);
    ship(0, page(HISTORY, 0, 10, 0));
    node.ticks(1);

    assertThat(node.growth).isEmpty();
  }

  @Test
  void aPeerOfAnotherClusterIsNotHeard() {
    node.peers.values().forEach(Link.Handler::closed);
    node.ticks(5);

    node.fromPeer("b", new Message.Welcome("other", "b"));

    assertThat(node.linkTo("b").closed).isTrue();
  }

  @Test
  void anUnconfirmedPageOutlivesItsLogFileAndARestart() throws IOException {
    ship(0, page(HISTORY, 0, 10, 0), page(HISTORY, 10, 10, 0));
    peerHolds(1);
    node.fileAll();
    node.close();

    start();
    assertThat(node.lengths(RUN)).containsExactly(Map.entry(HISTORY, 10L));
    peerHolds(2);

    node.assertServes(RUN, HISTORY, 0, 20);
  }

  @Test
  void aStoreKnowsThatNothingIsMissingOnlyOnceItsPeersHaveToldAll() {
    var peer = List.of(SteppedStore.member("b").store().toString());
    long placement = node.store.catalog.placement().fingerprint();
    node.fromPeer("b", new Message.AllTold(placement + 1));
    node.ticks(5);
    assertThat(node.store.status().blindSpots().unheard()).as("other members").isEqualTo(peer);

    var holding = new Message.Holding(HISTORY, 0, 60, 9);
    node.fromPeer("b", new Message.Holdings(RUN, STREAM.group(), List.of(holding)));
    node.fromPeer("b", new Message.AllTold(placement));
    for (int tick = 0; tick < 5; tick++) {
      StoreStatus status = node.store.status();
      assertThat(status.missingCopies() + status.blindSpots().unheard().size()).isEqualTo(1);
      node.ticks(1);
    }
    assertThat(node.store.status().blindSpots().unheard()).isEmpty();
  }

  @Test
  void aStoreThatMissedPagesVouchesForTheNextAtOnceAndFetchesTheHole() {
    shipper.received(
        new Message.Pages(List.of(new Stretch(STREAM, 5, 5, List.of(page(HISTORY, 50, 10, 9))))));
    peerHolds(6);
    node.ticks(1);
    assertThat(shipperLink.sent)
        .contains(new Message.Positions(List.of(new Message.Position(STREAM, 6, 6))));
    assertThat(node.growth).isEmpty();
    assertThat(node.store.status().missingCopies()).isEqualTo(1);

    var holding = new Message.Holding(HISTORY, 0, 60, 9);
    node.fromPeer("b", new Message.Holdings(RUN, STREAM.group(), List.of(holding)));
    node.ticks(3);
    Message.FetchBytes fetch = node.linkTo("b").sent(Message.FetchBytes.class).get(0);
    assertThat(fetch.ranges()).containsExactly(new Message.Range(HISTORY, 0, 50));
    node.fromPeer("b", new Message.Bytes(fetch.id(), page(HISTORY, 0, 50, 0)));
    node.ticks(1);

    assertThat(node.growth).containsExactly("60 alive 9");
    assertThat(node.store.status().missingCopies()).isZero();
    node.assertServes(RUN, HISTORY, 0, 60);
  }

  @Test
  void aShipperMayNotLeaveOutUnconfirmedPagesOrMixGroups() {
    assertThatThrownBy(() -> ship(1, page(HISTORY, 0, 1, 0)))
        .hasMessageContaining("left out pages");
    assertThatThrownBy(() -> ship(0, page(HISTORY + 1, 0, 1, 0)))
        .hasMessageContaining("history of another");
  }

  @Test
  void oneSyncAndOneWordToAPeerServeAllHostsAndHistories() {
    TestLink follower = new TestLink();
    node.store
        .accept(follower)
        .received(new Message.Follow("b", 0, List.of(RUN), List.of(), List.of()));
    List<Link.Handler> hosts =
        IntStream.range(0, 20).mapToObj(i -> node.shipper(new TestLink())).toList();

    for (int host = 0; host < hosts.size(); host++) {
      PageBuilder page = new PageBuilder();
      for (long history = 0; history < 100; history++) {
        page.add(4 * (100 * host + history), 0, new byte[1], 0);
      }
      hosts
          .get(host)
          .received(
              new Message.Pages(
                  List.of(new Stretch(new StreamId(RUN, 0, host), 0, 0, List.of(page.build())))));
    }
    node.work();

    assertThat(node.disk.syncs).isEqualTo(1);
    assertThat(follower.sent(Message.Positions.class))
        .singleElement()
        .matches(told -> told.positions().size() == 20);
  }

  @Test
  void aShipperThatHasNothingToSendHoldsUpNoSync() {
    node.shipper(new TestLink());
    node.work();
    node.waits = 0;
    for (int number = 0; number < 5; number++) {
      node.nowMillis += 10;
      ship(number, page(HISTORY, number, 1, 0));
      node.work();
    }

    assertThat(node.disk.syncs).isEqualTo(5);
    assertThat(node.waits).as("only at the first tick").isEqualTo(1);
  }

  @Test
  void manyShippersAreAnsweredInTurns() {
    List<TestLink> links = IntStream.range(0, 200).mapToObj(host -> new TestLink()).toList();
    for (int host = 0; host < links.size(); host++) {
      Link.Handler session = node.store.accept(links.get(host));
      session.received(new Message.Ship("host-" + host));
      session.received(
          new Message.Pages(
              List.of(
                  new Stretch(
                      new StreamId(RUN, 0, host), 0, 0, List.of(page(4L * host, 0, 0, 1))))));
    }
    Predicate<TestLink> answered = link -> !link.sent(Message.Positions.class).isEmpty();

    node.ticks(1);
    assertThat(links.stream().filter(answered).count()).isBetween(25L, 75L);
    node.ticks(3);
    assertThat(links).allMatch(answered);
    assertThat(shipperLink.sent(Message.Hints.class))
        .last()
        .matches(hints -> hints.acknowledgementMillis() == 400);
  }

  @Test
  void aShipperThatPressesHearsAsSoonAsItsPagesAreSynced() {
    var stream = new StreamId(RUN, 0, 5);
    var stretch = new Stretch(stream, 0, 0, List.of(page(4, 0, 0, 1)));

    shipper.received(new Message.Pages(List.of(stretch), 0, 0, Handling.PRESSING));
    assertThat(shipperLink.sent(Message.Positions.class)).isEmpty();
    node.work();

    assertThat(shipperLink.sent(Message.Positions.class))
        .containsExactly(new Message.Positions(List.of(new Message.Position(stream, 1, 0))));
  }

  @Test
  void theLogIsOpenedNowAndThenButNotForEachSync() {
    for (int number = 0; number < 10; number++) {
      ship(number, page(HISTORY, number, 1, 0));
      node.work();
    }
    assertThat(node.disk.syncs).isEqualTo(10);
    assertThat(node.disk.opens).isEqualTo(1);

    node.ticks(5);
    ship(10, page(HISTORY, 10, 1, 0));
    node.work();

    assertThat(node.disk.opens).isEqualTo(2);
  }

  @Test
  void itStopsReadingWhileItsDiskIsBehind() {
    ship(0, page(HISTORY, 0, 100, 0));
    assertThat(shipperLink.reading).isFalse();

    node.work();

    assertThat(shipperLink.reading).isTrue();
  }

  @Test
  void deletingTheRunThatFilledTheDiskLetsItWriteAgain() {
    node.disk.changesLeft = 0;
    ship(0, page(HISTORY, 0, 100, 0));
    node.ticks(1);
    assertThat(node.store.status().problem()).startsWith("cannot write its log");

    var deleted = new ClusterView.Run(RUN, ClusterView.RunState.DELETED, List.of());
    node.store.viewChanged(new ClusterView("cluster", 2, List.of(member("a")), List.of(deleted)));
    node.disk.changesLeft = Long.MAX_VALUE;
    node.ticks(10);

    assertThat(node.store.status().problem()).isNull();

    assertThat(shipperLink.reading).isTrue();
  }

  @Test
  void aHistoryThatEndsBeforeATrimGoesOnFromThere() {
    ship(0, page(HISTORY, 0, 10, 0));
    node.store.trim(RUN, Map.of(HISTORY, 70L));
    node.ticks(1);
    ship(1, page(HISTORY, 64, 16, 0));
    peerHolds(2);
    node.ticks(1);

    assertThat(node.growth).endsWith("80 alive 0");
    node.assertServes(RUN, HISTORY, 70, 10);
    assertThatThrownBy(() -> node.assertServes(RUN, HISTORY, 69, 1))
        .hasMessageContaining("trimmed");
  }

  @Test
  void aSecondStoreCannotTakeTheDirectory() {
    assertThatThrownBy(() -> new LocalDisk(directory)).isInstanceOf(BadInputException.class);
  }

  @Test
  void messagesInAnyOrderCostAtMostTheirLink() {
    Random random = new Random(1);
    int refused = 0;
    for (int links = 0; links < 2_000; links++) {
      Link.Handler link = node.store.accept(new TestLink());
      try {
        link.received(
            random.nextBoolean()
                ? new Message.Ship("h")
                : new Message.Follow("b", 0, List.of(), List.of(), List.of()));
        for (int i = 0; i < 10; i++) {
          link.received(anyMessage(random));
        }
      } catch (MalformedException e) {
        refused++;
      }
      link.closed();
      node.ticks(links % 20 == 0 ? 1 : 0);
    }

    ship(0, page(HISTORY, 0, 10, 0));
    peerHolds(1);
    node.ticks(1);

    assertThat(refused).isPositive();
    assertThat(node.growth).endsWith("10 alive 0");
  }

  private static Message anyMessage(Random random) {
    LongSupplier number = () -> random.nextBoolean() ? random.nextInt(3) : 1L << random.nextInt(56);
    var stream = new StreamId("other", 1, random.nextInt(99));
    Page page = page(1, number.getAsLong(), random.nextInt(3), random.nextLong());
    if (random.nextInt(4) == 0) {
      page.bytes()[random.nextInt(page.length())] = (byte) random.nextInt();
    }
    return switch (random.nextInt(8)) {
      case 0, 1, 2, 3 ->
          new Message.Pages(
              List.of(new Stretch(stream, number.getAsLong(), number.getAsLong(), List.of(page))));
      case 4 ->
          new Message.FetchPages(List.of(new Message.Position(stream, number.getAsLong(), 0)));
      case 5, 6 ->
          new Message.FetchBytes(
              0, "other", List.of(new Message.Range(1, number.getAsLong(), random.nextInt(99))));
      default -> new Message.Bytes(0, page);
    };
  }

  private void ship(long first, Page... pages) {
    shipper.received(new Message.Pages(List.of(new Stretch(STREAM, 0, first, List.of(pages)))));
  }

  private void peerHolds(long pages) {
    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, pages, 0))));
  }
}
