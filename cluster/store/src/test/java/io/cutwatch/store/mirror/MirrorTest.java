package io.cutwatch.store.mirror;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.CountingDisk;
import io.cutwatch.store.Prefetches;
import io.cutwatch.store.SteppedStore;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.FetchedBytes;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node of five that checks a run, one of whose groups does not belong on it. */
class MirrorTest {
  @TempDir Path directory;

  private SteppedStore node;
  private long history;
  private StreamId stream;
  private List<String> owners;

  @BeforeEach
  void start() throws IOException {
    node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c", "d", "e");
    Placement placement = node.store.catalog.placement();
    int group =
        IntStream.range(1, Placement.GROUPS)
            .filter(each -> !placement.belongsOn("a", each))
            .findFirst()
            .orElseThrow();
    history = (long) group << 42;
    stream = new StreamId(RUN, group, 1);
    owners = placement.storesOfGroup(group).stream().map(Address::host).toList();
    node.store.mirror(RUN, true);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itHandsOnThePagesOfOtherStoresAndKeepsNoCopy() {
    var position = new Message.Positions(List.of(new Message.Position(stream, 1, 0)));
    node.fromPeer(owners.get(0), position);
    assertThat(node.linkTo(owners.get(0)).sent(Message.FetchPages.class)).hasSize(1);
    node.fromPeer(
        owners.get(0),
        new Message.Pages(List.of(new Stretch(stream, 0, 0, List.of(page(history, 0, 10, 5))))));
    assertThat(node.pages).isEmpty();

    node.fromPeer(owners.get(1), position);

    assertThat(node.growth).containsExactly("10 alive 5");
    node.assertServes(RUN, history, 0, 10);
    node.fileAll();
    assertThat(node.store.copies(RUN)).isEmpty();
    assertThat(directory).isDirectoryNotContaining("glob:**/{pages,run}-*");
  }

  @Test
  void pagesThatHaveLeftItsMemoryAreReadWithNoQuestionToAPeer() {
    int pages = 100;
    int length = 1 << 20;
    for (int number = 0; number < pages; number++) {
      var position = new Message.Position(stream, number + 1, 0);
      node.fromPeer(owners.get(0), new Message.Positions(List.of(position)));
      Page page = page(history, (long) number * length, length, 0);
      node.fromPeer(
          owners.get(0),
          new Message.Pages(List.of(new Stretch(stream, number + 1, number, List.of(page)))));
      node.ticks(1);
    }

    for (long number = 0; number < pages; number++) {
      node.assertServes(RUN, history, number * length, length);
    }
  }

  @Test
  void aHoleInManyHistoriesTakesFewQuestions() {
    int histories = 500;
    List<Message.Holding> holdings =
        IntStream.range(0, histories)
            .mapToObj(each -> new Message.Holding(history + each, 0, 1_000, 0))
            .toList();
    owners.forEach(
        owner -> node.fromPeer(owner, new Message.Holdings(RUN, stream.group(), holdings)));
    node.ticks(3);
    List<CompletableFuture<byte[]>> reads =
        holdings.stream().map(each -> node.store.fetch(RUN, each.history(), 0, 1_000)).toList();
    node.work();

    for (String owner : owners) {
      assertThat(node.linkTo(owner).sent(Message.FetchBytes.class)).hasSize(1);
    }
    answerAll();
    assertThat(reads).allMatch(read -> read.getNow(new byte[0]).length == 1_000);
    node.assertServes(RUN, history + histories - 1, 0, 1_000);
  }

  /** Answers each question once, and those that follow. Returns the offsets that were asked. */
  private Set<Long> answerAll() {
    Set<Message.FetchBytes> answered = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int before = -1; before < answered.size(); node.work()) {
      before = answered.size();
      for (String owner : owners) {
        node.linkTo(owner).sent(Message.FetchBytes.class).stream()
            .filter(answered::add)
            .forEach(fetch -> node.fromPeer(owner, answerTo(fetch)));
      }
    }
    return fetchedRanges().stream().map(Message.Range::offset).collect(Collectors.toSet());
  }

  private static Message answerTo(Message.FetchBytes fetch) {
    var page = new PageBuilder();
    for (Message.Range each : fetch.ranges()) {
      byte[] bytes = SteppedStore.bytes(each.history(), each.offset(), each.length());
      page.add(each.history(), each.offset(), bytes, 0);
    }
    return new Message.Bytes(fetch.id(), page.build());
  }

  @Test
  void itFetchesOldBytesInBulkFromWhicheverStoreAnswers() {
    offer(1_000_000);

    CompletableFuture<byte[]> fetched = node.store.fetch(RUN, history, 500, 4_000);
    node.work();
    Message.FetchBytes fetch = node.linkTo(owners.get(1)).sent(Message.FetchBytes.class).get(0);
    node.fromPeer(
        owners.get(1),
        new Message.Bytes(fetch.id(), page(history, 500, fetch.ranges().get(0).length(), 0)));

    assertThat(fetched)
        .isCompletedWithValueMatching(
            bytes -> Arrays.equals(bytes, SteppedStore.bytes(history, 500, 4_000)));
    node.assertServes(RUN, history, 200_000, 4_000);
  }

  @Test
  void aReadWaitsForStoresThatDoNotYetKnowItsBytesToBeConfirmed() {
    offer(100);
    var read = Objects.requireNonNull(node.store.fetch(RUN, history, 0, 100));

    for (Page answer : List.of(new PageBuilder().build(), page(history, 0, 100, 0))) {
      node.work();
      for (String owner : owners) {
        List<Message.FetchBytes> asked = node.linkTo(owner).sent(Message.FetchBytes.class);
        node.fromPeer(owner, new Message.Bytes(asked.get(asked.size() - 1).id(), answer));
      }
    }

    assertThat(read.getNow(null)).isEqualTo(SteppedStore.bytes(history, 0, 100));
  }

  @Test
  void prefetchesOverlapUpToALimitAndServeTheirReads() {
    offer(100_000_000);
    Prefetches prefetches = new Prefetches(node.store);

    for (long megabyte = 0; megabyte < 100; megabyte++) {
      prefetches.start(RUN, history, megabyte * 1_000_000, 4_000);
    }
    CompletableFuture<byte[]> read = prefetches.fetch(RUN, history, 0, 4_000);
    node.work();

    assertThat(read).isNotDone();
    int atOnce = Prefetches.MAX_OPEN_BYTES / (256 << 10);
    assertThat(answerAll()).hasSize(atOnce);
    assertThat(read).isCompleted();
    node.assertServes(RUN, history, 1_000_000, 4_000);

    node.peers.keySet().forEach(peer -> node.linkTo(peer).forget());
    assertThat(prefetches.fetch(RUN, history, 99_000_000, 4_000)).isNotDone();
    node.work();
    assertThat(answerAll())
        .as("a read that waits takes queued prefetches along")
        .hasSize(atOnce + 1);
  }

  @Test
  void aBacklogThatOutgrowsTheCacheIsFetchedOnce() {
    int piece = 200_000;
    long backlog = 48_000_000;
    offer(backlog);
    for (long offset = 0; offset < backlog; offset += piece) {
      requestsToRead(offset, piece);
    }

    assertThat(requestsToRead(0, piece)).isZero();
    node.assertServes(RUN, history, 123, 5_000_000);
  }

  @Test
  void whatWasFetchedLeavesTheDiskOnceNobodyReadsIt() {
    offer(1_000);
    long before = node.store.status().diskBytes();
    requestsToRead(0, 1_000);
    node.fileAll();
    assertThat(node.store.status().diskBytes()).isEqualTo(before + 1_000 + Integer.BYTES);

    node.nowMillis += FetchedBytes.IDLE_MILLIS;
    node.ticks(1);

    assertThat(node.store.status().diskBytes()).isEqualTo(before);
    assertThat(directory.resolve(FetchedBytes.DIRECTORY)).isEmptyDirectory();
  }

  private int requestsToRead(long offset, int length) {
    try {
      node.store.read(RUN, history, offset, new byte[length], length);
      return 0;
    } catch (UncheckedIOException notHere) {
      return requestsToFetch(offset, length);
    }
  }

  private int requestsToFetch(long offset, int length) {
    String owner = owners.get(0);
    int before = node.linkTo(owner).sent(Message.FetchBytes.class).size();
    CompletableFuture<byte[]> read = node.store.fetch(RUN, history, offset, length);
    node.work();
    List<Message.FetchBytes> all = node.linkTo(owner).sent(Message.FetchBytes.class);
    for (Message.FetchBytes fetch : all.subList(before, all.size())) {
      Message.Range range = fetch.ranges().get(0);
      node.fromPeer(
          owner, new Message.Bytes(fetch.id(), page(history, range.offset(), range.length(), 0)));
    }
    node.ticks(1);
    if (!read.isDone() || read.isCompletedExceptionally()) {
      throw new IllegalStateException("the read at " + offset + " was not served");
    }
    return all.size() - before;
  }

  @Test
  void itStopsListingBytesThatNoStoreHas() {
    offer(1_000);
    assertThat(node.lengths(RUN)).containsEntry(history, 1_000L);
    node.peers.values().forEach(Link.Handler::closed);

    CompletableFuture<byte[]> fetched = node.store.fetch(RUN, history, 0, 10);
    node.work();

    assertThat(fetched).isCompletedExceptionally();
    assertThat(node.lengths(RUN)).isEmpty();
  }

  @Test
  void anOfferThatComesBeforeTheNewsOfItsTrimCountsOnceThatHasCome() {
    offer(400, 1_000);
    assertThat(node.lengths(RUN)).isEmpty();

    node.store.trim(RUN, Map.of(history, 300L));
    node.ticks(3);
    assertThat(node.lengths(RUN)).containsEntry(history, 300L);

    node.store.trim(RUN, Map.of(history, 400L));
    node.ticks(3);
    assertThat(node.growth).endsWith("1000 alive 0");
    assertThat(requestsToRead(400, 600)).isPositive();
  }

  @Test
  void anOfferThatWaitsForATrimIsReplacedByALaterOne() {
    offer(400, 1_000);
    offer(400, 700);

    node.store.trim(RUN, Map.of(history, 400L));
    node.ticks(3);

    assertThat(node.lengths(RUN)).containsEntry(history, 700L);
  }

  @Test
  void itOffersItsBytesBehindAHoleAndFetchesNothingThatBelongsElsewhere() {
    var afterAHole = new Stretch(stream, 2, 1, List.of(page(history, 50, 10, 0)));
    node.shipper(new SteppedStore.TestLink()).received(new Message.Pages(List.of(afterAHole)));
    offer(55);
    var holder = new SteppedStore.TestLink();
    node.store
        .accept(holder)
        .received(new Message.Follow(owners.get(0), 0, List.of(), List.of(), List.of()));

    assertThat(holder.sent(Message.Holdings.class))
        .flatExtracting(Message.Holdings::holdings)
        .containsExactly(
            new Message.Holding(history, 0, 0, 0, List.of(new Extent(50, 60)), List.of()));
    assertThat(fetchedRanges()).isEmpty();
  }

  @Test
  void aReadIsJoinedFromAHolderAStandInAndThisStore() {
    var own = new Stretch(stream, 2, 1, List.of(page(history, 50, 10, 0)));
    node.shipper(new SteppedStore.TestLink()).received(new Message.Pages(List.of(own)));
    String standIn =
        node.peers.keySet().stream().filter(peer -> !owners.contains(peer)).findAny().orElseThrow();
    var middle = new Message.Holding(history, 0, 0, 0, List.of(new Extent(20, 50)), List.of());
    node.fromPeer(standIn, new Message.Holdings(RUN, stream.group(), List.of(middle)));
    offer(30);
    node.ticks(5);
    assertThat(node.lengths(RUN)).containsEntry(history, 60L);

    var read = Objects.requireNonNull(node.store.fetch(RUN, history, 10, 50));
    node.work();
    for (String peer : List.of(owners.get(0), standIn)) {
      int offset = peer.equals(standIn) ? 30 : 10;
      node.linkTo(peer).sent(Message.FetchBytes.class).stream()
          .filter(fetch -> fetch.ranges().equals(List.of(new Message.Range(history, offset, 20))))
          .forEach(
              fetch ->
                  node.fromPeer(peer, new Message.Bytes(fetch.id(), page(history, offset, 20, 0))));
    }

    assertThat(read.getNow(null)).isEqualTo(SteppedStore.bytes(history, 10, 50));
  }

  private List<Message.Range> fetchedRanges() {
    return owners.stream()
        .flatMap(owner -> node.linkTo(owner).sent(Message.FetchBytes.class).stream())
        .flatMap(fetch -> fetch.ranges().stream())
        .toList();
  }

  private void offer(long length) {
    offer(0, length);
  }

  private void offer(long start, long length) {
    var holding = new Message.Holding(history, start, length, 0);
    owners.forEach(
        owner -> node.fromPeer(owner, new Message.Holdings(RUN, stream.group(), List.of(holding))));
    node.ticks(3);
  }
}
