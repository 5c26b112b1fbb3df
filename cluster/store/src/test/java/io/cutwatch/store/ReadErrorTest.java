package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with the only copy of a history, on a disk whose reads fail for a while. */
class ReadErrorTest {
  private static final StoreLimits LIMITS = new StoreLimits(100, 1 << 20, 1 << 20, 100, 4, 1_000);
  private static final long HISTORY = 42;
  private static final int GROUP = Placement.groupOf(HISTORY);
  private static final int PIECE_BYTES = 1_000;
  private static final int LONGER_THAN_ANY_PAUSE = 200;

  @TempDir Path directory;

  private SteppedStore node;
  private int length;

  @BeforeEach
  void fileTwoSegments() throws IOException {
    node = new SteppedStore(new CountingDisk(directory), LIMITS);
    fileSegment();
    fileSegment();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void anErrorThatPassesLosesNothing() throws IOException {
    node.disk.unreadable = (file, position) -> true;
    meetTheError();
    assertThat(node.store.status().blindSpots().unreadable()).isNotEmpty();

    node.disk.unreadable = (file, position) -> false;

    assertRecovers();
  }

  /** Their files are gone, which would pass for damage. */
  @Test
  void theSegmentsOfADeletedRunAreNotScrubbed() {
    var scrubber = new Scrubber(node.store.catalog, node);
    assertThat(scrubber.next()).isNotNull();

    node.store.catalog.delete(RUN);
    node.nowMillis += 1_000;
    assertThat(scrubber.next()).isNull();
  }

  @Test
  void aStoreThatCouldNotWriteCountsAsFullUntilItHasRoom() {
    node.disk.freeBytes = 0;
    node.disk.full = () -> true;
    fileSegment();
    node.disk.full = () -> false;
    node.ticks(20);
    assertThat(node.store.account().standing().unwritableMillis()).isPositive();

    node.disk.freeBytes = 1L << 30;
    node.ticks(1);
    assertThat(node.store.account().standing().unwritableMillis()).isZero();
  }

  @Test
  void aCheckerHearsOfBytesThatComeBackFromThisDisk() {
    node.store.mirror(RUN, true);
    node.disk.unreadable = (file, position) -> position == 0;
    meetTheError();
    var fetch = node.store.fetch(RUN, HISTORY, 0, length);
    node.work();
    assertThat(fetch).isCompletedExceptionally();
    assertThat(node.lengths(RUN)).doesNotContainKey(HISTORY);

    node.disk.unreadable = (file, position) -> false;
    node.ticks(LONGER_THAN_ANY_PAUSE);
    assertThat(node.lengths(RUN)).containsEntry(HISTORY, (long) length);
  }

  @Test
  void andOfThoseBehindAHoleThatWasThereBeforeIt() {
    node.disk.unreadable = (file, position) -> position == 0;
    meetTheError();
    node.store.mirror(RUN, true);

    node.disk.unreadable = (file, position) -> false;
    node.ticks(LONGER_THAN_ANY_PAUSE);
    assertThat(node.lengths(RUN)).containsEntry(HISTORY, (long) length);
  }

  @Test
  void anErrorThatOutlastsARestartLosesNothing() throws IOException {
    node.disk.unreadable = (file, position) -> true;
    meetTheError();

    restart();

    assertRecovers();
  }

  @Test
  void anErrorAtTheStartLosesNothing() throws IOException {
    node.close();
    var disk = new CountingDisk(directory);
    disk.unreadable = (file, position) -> file.startsWith(RunStorage.DIRECTORY_PREFIX);
    node = new SteppedStore(disk, LIMITS);
    node.ticks(LONGER_THAN_ANY_PAUSE);

    disk.unreadable = (file, position) -> false;

    assertRecovers();
  }

  @Test
  void anErrorDuringAMergeLosesNothing() throws IOException {
    node.close();
    node =
        new SteppedStore(
            new CountingDisk(directory), new StoreLimits(100, 1 << 20, 1 << 20, 1 << 20, 4, 1_000));
    node.ticks(5);
    node.disk.unreadable = (file, position) -> position == 0;
    fileSegment();
    fileSegment();
    node.ticks(LONGER_THAN_ANY_PAUSE);
    assertThat(files()).as("the merge met the error").anyMatch(file -> file.startsWith("aside-"));

    node.disk.unreadable = (file, position) -> false;

    assertRecovers();
  }

  @Test
  void aBadSectorIsAMissingCopyUntilAPeerSendsItsBlock() throws IOException {
    node.close();
    node = new SteppedStore(new CountingDisk(directory), LIMITS, "b");
    node.disk.unreadable =
        (file, position) -> position == 0 && (file.contains("-0-0-0") || file.contains("aside"));
    meetTheError();
    assertThat(node.store.status().missingCopies()).isEqualTo(1);

    var holding = new Message.Holding(HISTORY, 0, length, 0);
    node.fromPeer("b", new Message.Holdings(RUN, GROUP, List.of(holding)));
    node.ticks(4);
    Message.FetchBytes fetch = node.linkTo("b").sent(Message.FetchBytes.class).get(0);
    assertThat(fetch.ranges()).containsExactly(new Message.Range(HISTORY, 0, 100));
    node.fromPeer("b", new Message.Bytes(fetch.id(), page(HISTORY, 0, 100, 0)));

    assertRecovers();
  }

  @Test
  void aBlockThatCannotBeReadIsNeverVerified() {
    node.disk.unreadable = (file, position) -> position == 0;
    assertThat(node.verifies(HISTORY, length)).isFalse();

    node.disk.unreadable = (file, position) -> false;
    assertThat(node.verifies(HISTORY, length)).isTrue();
  }

  @Test
  void damageThatIsFoundLaterTakesTheVerificationBack() {
    assertThat(node.verifies(HISTORY, length)).isTrue();
    node.disk.unreadable = (file, position) -> position == 0;
    meetTheError();
    assertThat(node.verifies(HISTORY, length)).isFalse();
  }

  @Test
  void eachEpochReadsTheSegmentsAgain() {
    assertThat(node.verifies(HISTORY, length)).isTrue();
    node.disk.unreadable = (file, position) -> position == 0;
    node.beginEpoch(1, SteppedStore.member("a"));
    assertThat(node.verifies(HISTORY, length)).isFalse();
  }

  /** It fetches nothing, so it would wait for ever for the file to be mended. */
  @Test
  void aLeaverTellsTheLengthsOfBlocksThatItCannotRead() {
    node.disk.unreadable = (file, position) -> position < PIECE_BYTES;
    meetTheError();
    node.beginEpoch(1, SteppedStore.leaver("a"), SteppedStore.member("b"));
    assertThat(node.verifies(HISTORY, length)).isFalse();

    assertThat(node.mayRecord()).isTrue();
    assertThat(node.store.account().lengths(RUN))
        .containsExactly(new HistoryLength(HISTORY, 0, length));
  }

  /** The file may have bytes that no length shows, and that nobody has recorded. */
  @Test
  void aLeaverWithAnUnreadableDirectoryDoesNotSayThatItHasToldAll() {
    node.disk.unreadable = (file, position) -> true;
    meetTheError();
    node.beginEpoch(1, SteppedStore.leaver("a"), SteppedStore.member("b"));
    assertThat(node.mayRecord()).isFalse();

    node.disk.unreadable = (file, position) -> false;
    node.ticks(LONGER_THAN_ANY_PAUSE);
    assertThat(node.mayRecord()).isTrue();
  }

  @Test
  void aFileThatWasSetAsideGoesWithItsRun() throws IOException {
    node.disk.unreadable = (file, position) -> true;
    meetTheError();

    var deleted = new ClusterView.Run(RUN, ClusterView.RunState.DELETED, List.of());
    node.store.viewChanged(
        new ClusterView("cluster", 2, List.of(SteppedStore.member("a")), List.of(deleted)));
    node.ticks(LONGER_THAN_ANY_PAUSE);

    assertThat(node.disk.list("")).noneMatch(name -> name.startsWith(RunStorage.DIRECTORY_PREFIX));
    assertThat(node.store.status().blindSpots()).isEqualTo(StoreStatus.BlindSpots.NONE);
  }

  private void meetTheError() {
    assertThatThrownBy(() -> node.assertServes(RUN, HISTORY, 0, length))
        .isInstanceOf(UncheckedIOException.class);
    node.ticks(LONGER_THAN_ANY_PAUSE);
  }

  private void assertRecovers() throws IOException {
    node.ticks(LONGER_THAN_ANY_PAUSE);
    node.assertServes(RUN, HISTORY, 0, length);
    assertThat(node.store.status().missingCopies()).isZero();
    assertThat(node.store.status().blindSpots().unreadable()).isEmpty();
    assertThat(files()).allMatch(file -> file.startsWith("segment-"));
    restart();
    node.assertServes(RUN, HISTORY, 0, length);
  }

  private void restart() throws IOException {
    node.close();
    node = new SteppedStore(new CountingDisk(directory), LIMITS);
  }

  private void fileSegment() {
    Link.Handler shipper = node.shipper(new SteppedStore.TestLink());
    var pages = List.of(page(HISTORY, length, PIECE_BYTES, 0));
    shipper.received(
        new Message.Pages(List.of(new Stretch(new StreamId(RUN, GROUP, length), 0, 0, pages))));
    length += PIECE_BYTES;
    node.work();
    node.fileAll();
  }

  private List<String> files() throws IOException {
    return node.disk.list(RunStorage.directoryOf(RUN));
  }
}
