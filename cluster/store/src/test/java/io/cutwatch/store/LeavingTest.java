package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.leaver;
import static io.cutwatch.store.SteppedStore.member;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three stores, while one of them leaves. */
class LeavingTest {
  private static final long HISTORY = 42;
  private static final StreamId STREAM = new StreamId(RUN, Placement.groupOf(HISTORY), 7);
  private static final List<ClusterView.Member> BEFORE =
      List.of(member("a"), member("b"), member("c"));
  private static final List<ClusterView.Member> C_LEAVES =
      List.of(member("a"), member("b"), leaver("c"));

  private SteppedStore node;
  private Link.Handler shipper;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c");
    shipper = node.shipper(new TestLink());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aLeaverHasToldAllOnlyOnceThePagesThatItHoldsAreConfirmed() {
    ship(0, 0, 0);
    node.beginEpoch(1, leaver("a"), member("b"), member("c"));
    node.ticks(5);
    assertThat(node.mayRecord()).isFalse();

    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, 1, 0))));
    node.ticks(1);
    assertThat(node.mayRecord()).isTrue();
    assertThat(node.store.account().lengths(RUN))
        .containsExactly(new HistoryLength(HISTORY, 10, 10));
  }

  @Test
  void aLeaverConfirmsNoPageOfAShipperThatIsBehind() {
    node.beginEpoch(1, leaver("a"), member("b"), member("c"));
    var link = new TestLink();
    shipper = node.shipper(link);
    ship(0, 0, 0);
    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, 1, 0))));
    node.ticks(5);
    assertThat(link.sent(Message.Positions.class))
        .flatExtracting(Message.Positions::positions)
        .containsOnly(new Message.Position(STREAM, 0, 0));
  }

  @Test
  void aLeaverGetsNoPageUntilItKnowsThatItIsLeaving() {
    node.beginEpoch(1, C_LEAVES.toArray(ClusterView.Member[]::new));
    ship(0, 0, 1);
    assertThat(pagesServedTo("c", BEFORE)).isZero();
    assertThat(pagesServedTo("c", C_LEAVES)).isOne();
    assertThat(pagesServedTo("b", BEFORE)).isOne();
  }

  @Test
  void aStoreThatIsBehindTheShipperServesNobody() {
    ship(0, 0, 1);
    assertThat(pagesServedTo("c", BEFORE)).isZero();
    assertThat(pagesServedTo("b", C_LEAVES)).isZero();

    node.beginEpoch(1, C_LEAVES.toArray(ClusterView.Member[]::new));
    assertThat(pagesServedTo("b", C_LEAVES)).isOne();
  }

  @Test
  void bytesBehindAHoleCountAsConfirmedButAreNotVerified() {
    ship(5, 6, 0);
    node.ticks(1);
    assertThat(node.store.account().lengths(RUN))
        .containsExactly(new HistoryLength(HISTORY, 0, 60));
    assertThat(node.verifies(HISTORY, 60)).isFalse();
  }

  @Test
  void trimmedBytesNeedNoVerifying() {
    ship(5, 6, 0);
    node.store.trim(RUN, Map.of(HISTORY, 50L));
    assertThat(node.verifies(HISTORY, 60)).isTrue();
  }

  @Test
  void aStoreWithASurplusCopyHearsOnlyOfBytesThatWereReadBack() {
    ship(0, 1, 0);
    node.fileAll();
    node.disk.unreadable = (file, position) -> position == 0;
    var link = new TestLink();
    node.store
        .accept(link)
        .received(new Message.Follow("d", 0, List.of(), List.of(), List.of(STREAM.group())));
    node.ticks(50);
    assertThat(verifiedLengths(link)).containsOnly(0L);

    node.disk.unreadable = (file, position) -> false;
    node.ticks(150);
    assertThat(verifiedLengths(link)).endsWith(10L);
  }

  private static List<Long> verifiedLengths(TestLink link) {
    return link.sent(Message.Holdings.class).stream()
        .flatMap(each -> each.holdings().stream())
        .map(holding -> Extent.firstMissing(holding.verified(), 0))
        .toList();
  }

  private void ship(long number, long confirmed, long epoch) {
    var stretch =
        new Stretch(STREAM, confirmed, number, List.of(page(HISTORY, 10 * number, 10, 0)));
    shipper.received(new Message.Pages(List.of(stretch), 0, epoch));
    node.work();
  }

  private int pagesServedTo(String follower, List<ClusterView.Member> itsMembers) {
    var link = new TestLink();
    Link.Handler session = node.store.accept(link);
    session.received(
        new Message.Follow(
            follower, new Placement(itsMembers).fingerprint(), List.of(), List.of(), List.of()));
    session.received(new Message.FetchPages(List.of(new Message.Position(STREAM, 0, 0))));
    return link.sent(Message.Pages.class).get(0).stretches().size();
  }
}
