package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pages that two other stores have confirmed before this one has synced them. */
class UnsyncedPagesTest {
  private static final long HISTORY = 42;
  private static final int GROUP = Placement.groupOf(HISTORY);
  private static final StreamId STREAM = new StreamId(RUN, GROUP, 7);

  @TempDir Path directory;
  private SteppedStore node;
  private Link.Handler shipper;

  @BeforeEach
  void start() throws IOException {
    start(new CountingDisk(directory));
  }

  private void start(CountingDisk disk) throws IOException {
    node = new SteppedStore(disk, StoreLimits.DEFAULT, "b", "c");
    shipper = node.shipper(new TestLink());
  }

  @AfterEach
  void kill() {
    node.close();
  }

  @Test
  void aPageIsACopyOnlyOnceItIsSynced() {
    shipConfirmed(0);
    assertThat(copied()).isZero();

    node.work();
    assertThat(copied()).isEqualTo(10);
  }

  @Test
  void aCheckerDoesNotWaitForThatSync() {
    node.store.mirror(RUN, true);
    shipConfirmed(0);
    assertThat(node.lengths(RUN)).containsEntry(HISTORY, 10L);
    node.assertServes(RUN, HISTORY, 0, 10);
    assertThat(copied()).isZero();
  }

  @Test
  void aPageThatASlowSyncHasKeptFromTheLogIsMissing() throws IOException {
    shipConfirmed(0);
    node.store.tick(); // The sync starts, and ends only with the next work.
    shipConfirmed(1);
    for (int i = 0; i < 5; i++) {
      node.store.tick();
    }
    node.ticks(1);
    assertMissingUpTo(20);
    assertCopyOutlivesAKill(10);
  }

  @Test
  void soIsOneThatTheDiskHasRefused() throws IOException {
    node.disk.full = () -> true;
    shipConfirmed(0);
    node.work();
    node.disk.full = () -> false;
    node.ticks(30);
    assertThat(node.store.status().problem()).isNull();
    assertMissingUpTo(10);
    assertCopyOutlivesAKill(0);
  }

  @Test
  void soIsOneThatTheStreamHasSkippedPast() throws IOException {
    shipConfirmed(0);
    node.store.tick();
    shipConfirmed(1);
    shipConfirmed(3);
    node.ticks(1);
    assertCopyOutlivesAKill(10);
  }

  @Test
  void theEndOfALogFilePassesOverNoPage() throws IOException {
    shipConfirmed(0);
    node.ticks(1);
    node.nowMillis += 60_000;
    shipConfirmed(1);
    node.store.tick(); // The file ends once this page is synced.
    shipConfirmed(2);
    node.ticks(1);
    assertCopyOutlivesAKill(30);
  }

  /** This store may have been one of the two that confirmed it. */
  @Test
  void aReplayedPageIsKeptThoughTheDiskRefusesItAgain() throws IOException {
    ship(0, 0);
    node.work();
    kill();
    var disk = new CountingDisk(directory);
    disk.full = () -> true;
    start(disk);
    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, 1, 1))));
    node.ticks(30);
    disk.full = () -> false;
    node.ticks(30);
    assertCopyOutlivesAKill(10);
  }

  @Test
  void aReplayedPageIsNoCopyOnceItsSegmentIsDamaged() throws IOException {
    ship(0, 0);
    node.work();
    kill();
    start();
    assertThat(copied()).isEqualTo(10);
    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, 1, 1))));
    node.fileAll();

    node.disk.unreadable = (file, position) -> position == 0;
    assertThat(node.verifies(HISTORY, 10)).isFalse();
    assertThat(copied()).isZero();
  }

  /** Linux keeps the bytes of a failed sync readable, and never writes them. */
  @Test
  void aConfirmedPageWhoseSyncFailedIsVerifiedOnlyOnceItIsInASegment() throws IOException {
    node.disk.syncsFail = true;
    shipConfirmed(0);
    node.work();
    kill();
    var disk = new CountingDisk(directory);
    disk.full = () -> true;
    start(disk);
    assertThat(node.verifies(HISTORY, 10)).isFalse();
    disk.full = () -> false;
    assertThat(node.verifies(HISTORY, 10)).isTrue();

    kill();
    for (String log : disk.list("").stream().filter(LogFile::isName).toList()) {
      Files.write(directory.resolve(log), new byte[0]); // The power fails.
    }
    start();
    assertThat(copied()).isEqualTo(10);
  }

  @Test
  void theStatusLooksAtNoneOfTheHolesInWhatAPeerOffers() {
    var looks = new AtomicInteger();
    List<Extent> behindHoles =
        new AbstractList<>() {
          @Override
          public Extent get(int index) {
            looks.incrementAndGet();
            return new Extent(20L * index + 20, 20L * index + 30);
          }

          @Override
          public int size() {
            return 500;
          }
        };
    var holding = new Message.Holding(HISTORY, 0, 10, 0, behindHoles, List.of());
    node.fromPeer("b", new Message.Holdings(RUN, GROUP, List.of(holding)));
    node.ticks(4);
    looks.set(0);

    assertThat(node.store.status().missingCopies()).isOne();
    assertThat(looks).hasValue(0);
  }

  private void shipConfirmed(long number) {
    ship(number, number + 1);
  }

  private void ship(long number, long confirmed) {
    var stretch =
        new Stretch(STREAM, confirmed, number, List.of(page(HISTORY, 10 * number, 10, 0)));
    shipper.received(new Message.Pages(List.of(stretch)));
  }

  private long copied() {
    return Copy.jointLength(node.store.copies(RUN));
  }

  private void assertMissingUpTo(long length) {
    var holding = new Message.Holding(HISTORY, 0, length, 0);
    node.fromPeer("b", new Message.Holdings(RUN, GROUP, List.of(holding)));
    node.ticks(4);
    assertThat(node.store.status().share().lacks())
        .containsExactly(new StoreStatus.Lack(RUN, HISTORY, true));
    assertThat(node.linkTo("b").sent(Message.FetchBytes.class))
        .flatExtracting(Message.FetchBytes::ranges)
        .containsExactly(new Message.Range(HISTORY, length - 10, 10));
  }

  private void assertCopyOutlivesAKill(long length) throws IOException {
    assertThat(copied()).isEqualTo(length);
    kill();
    start();
    assertThat(copied()).isEqualTo(length);
  }
}
