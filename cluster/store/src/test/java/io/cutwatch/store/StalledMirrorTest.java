package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mirror that is some seconds late still gets pages, and need not read history by history. */
class StalledMirrorTest {
  private static final int MAX_BYTES = 100_000;
  private static final int SECOND = (int) (1_000 / Store.TICK_MILLIS);

  @TempDir Path directory;
  private SteppedStore node;
  private Placement placement;

  @BeforeEach
  void start() throws IOException {
    var limits = new StoreLimits(4092, MAX_BYTES, MAX_BYTES, MAX_BYTES, 16, 120_000);
    node = new SteppedStore(new CountingDisk(directory), limits, "b", "c", "d");
    placement = node.store.catalog.placement();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aHolderKeepsPagesForAMirror() {
    var follower = new Follower(false);
    follower.sleepThrough(4 * SECOND, 10);

    assertThat(follower.fetchFrom(0).pages()).hasSize(4 * SECOND);
  }

  @Test
  void aMirrorThatIsTooLateGetsOnlyTheLatest() {
    var follower = new Follower(false);
    follower.sleepThrough(6 * SECOND, 10);

    assertThat(follower.fetchFrom(0).pages()).hasSize(3);
    assertThat(follower.fetchFrom(2 * SECOND).pages()).hasSize(4 * SECOND);
  }

  @Test
  void whatIsKeptIsBoundedInBytes() {
    var follower = new Follower(false);
    follower.sleepThrough(20, MAX_BYTES / 10);

    assertThat(follower.fetchFrom(11).pages()).hasSize(9);
    assertThat(follower.fetchFrom(10).pages()).hasSize(3);
  }

  @Test
  void anotherHolderGetsNoOldPages() {
    var follower = new Follower(true);
    follower.sleepThrough(SECOND, 10);

    assertThat(follower.fetchFrom(0).pages()).hasSize(3);
  }

  @Test
  void aMirrorWaitsForPagesThatAreOnTheirWay() {
    StreamId stream = hearOfAPage();
    node.ticks(4 * SECOND);
    assertThat(node.growth).isEmpty();

    node.fromPeer("b", page(stream, 0, 10));
    assertThat(node.pages).hasSize(1);
  }

  @Test
  void aMirrorDoesNotWaitForEver() {
    StreamId stream = hearOfAPage();
    node.ticks(6 * SECOND);

    assertThat(node.lengths(RUN)).containsEntry(historyOf(stream), 10L);
  }

  @Test
  void aMirrorDoesNotWaitForPagesThatWereSkipped() {
    StreamId stream = hearOfAPage();
    node.fromPeer("b", page(stream, 1, 10));
    node.ticks(3);

    assertThat(node.lengths(RUN)).containsEntry(historyOf(stream), 20L);
  }

  /** Peer "b" tells of a page of a group that this node only mirrors, and then of its bytes. */
  private StreamId hearOfAPage() {
    StreamId stream = streamOf(group -> !placement.belongsOn("a", group));
    node.store.mirror(RUN, true);
    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(stream, 1, 0))));
    var holding = new Message.Holding(historyOf(stream), 0, 10, 0, List.of(), List.of());
    node.fromPeer("b", new Message.Holdings(RUN, stream.group(), List.of(holding)));
    return stream;
  }

  private static StreamId streamOf(IntPredicate group) {
    int first = IntStream.range(1, Placement.GROUPS).filter(group).findFirst().orElseThrow();
    return new StreamId(RUN, first, 7);
  }

  private static long historyOf(StreamId stream) {
    return (long) stream.group() << 42;
  }

  /** One that is confirmed already. */
  private static Message page(StreamId stream, long number, int bytes) {
    var page = SteppedStore.page(historyOf(stream), number * bytes, bytes, 0);
    return new Message.Pages(List.of(new Stretch(stream, number + 1, number, List.of(page))));
  }

  /** Peer "b", as it follows a stream that this node holds. */
  private final class Follower {
    private final TestLink link = new TestLink();
    private final Link.Handler session = node.store.accept(link);
    private final StreamId stream;

    Follower(boolean holdsIt) {
      stream =
          streamOf(
              group ->
                  placement.belongsOn("a", group) && placement.belongsOn("b", group) == holdsIt);
      session.received(
          new Message.Follow("b", placement.fingerprint(), List.of(RUN), List.of(), List.of()));
    }

    /** A page comes at each tick. */
    void sleepThrough(int ticks, int pageBytes) {
      Link.Handler shipper = node.shipper(new TestLink());
      for (int number = 0; number < ticks; number++) {
        shipper.received(page(stream, number, pageBytes));
        node.ticks(1);
      }
    }

    Stretch fetchFrom(int number) {
      link.sent.clear();
      session.received(new Message.FetchPages(List.of(new Message.Position(stream, number, 0))));
      return link.sent(Message.Pages.class).get(0).stretches().get(0);
    }
  }
}
