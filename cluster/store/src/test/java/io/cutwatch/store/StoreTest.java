package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One store of a two-node cluster, stepped by hand. The test plays its shipper and its peer. */
class StoreTest {
  private static final String RUN = "../run";
  private static final long HISTORY = 42;

  private static final class TestLink implements Link {
    boolean reading = true;
    boolean closed;

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean read) {
      reading = read;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private final Queue<Runnable> diskJobs = new ArrayDeque<>();
  private final List<Link.Handler> peers = new ArrayList<>();
  private final List<String> growth = new ArrayList<>();
  private final TestLink shipperLink = new TestLink();
  private final TestLink peerLink = new TestLink();
  private long nowMillis;
  private Path directory;
  private LocalDisk disk;
  private Store store;
  private Link.Handler shipper;

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    directory = temporary;
    disk = new LocalDisk(directory);
    Link.Dialer dialer =
        (address, handler) -> {
          peers.add(handler);
          return peerLink;
        };
    store =
        new Store(
            "a",
            new Store.Environment(clock(), disk, dialer, name -> worker(), loop()),
            new StoreLimits(16, 1_000, 1_000, 100, 1_000),
            (run, history, length, alive) -> growth.add(length + " alive " + alive),
            request -> new CompletableFuture<>());
    store.viewChanged(new ClusterView("cluster", 1, List.of(member("a"), member("b")), List.of()));
    shipper = store.accept(shipperLink);
    shipper.received(new Message.Ship("host"));
    shipper.received(new Message.Declare(RUN, List.of(HISTORY)));
  }

  @AfterEach
  void stop() throws IOException {
    disk.close();
  }

  @Test
  void bytesSyncedHereAloneAreNotServed() {
    ship(0, 10, 0);
    settle();

    assertThat(growth).isEmpty();
    assertThatThrownBy(() -> store.read(RUN, HISTORY, 0, new byte[1], 1))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void bytesAreConfirmedOnlyOnceBothStoresHaveSynced() {
    ship(0, 10, 0);
    peerHolds(7);
    assertThat(growth).isEmpty();

    settle();

    assertThat(growth).containsExactly("7 alive 0");
  }

  @Test
  void aClaimEndsWithItsLink() {
    peerHolds(10);
    peers.get(0).closed();
    ship(0, 10, 0);
    settle();

    assertThat(growth).isEmpty();
  }

  @Test
  void aPeerOfAnotherClusterIsNotHeard() {
    peers.get(0).received(new Message.Welcome("other", "b"));

    assertThat(peerLink.closed).isTrue();
  }

  @Test
  void aSightingWaitsForItsBytes() {
    ship(0, 5, 111);
    ship(5, 5, 222);
    peerHolds(7);
    settle();

    assertThat(growth).endsWith("7 alive 111");
  }

  @Test
  void itStopsReadingWhileItsDiskIsBehind() {
    ship(0, 100, 0);
    assertThat(shipperLink.reading).isFalse();

    settle();

    assertThat(shipperLink.reading).isTrue();
  }

  @Test
  void deletingTheRunThatFilledTheDiskLetsItWriteAgain() throws IOException {
    Path blocker = Files.createDirectories(directory.resolve("log-000000000000/a/b"));
    ship(0, 100, 0);
    settle();
    assertThat(store.status().problem()).startsWith("cannot write its log");
    var deleted = new ClusterView.Run(RUN, ClusterView.RunState.DELETED, 1, List.of());
    store.viewChanged(new ClusterView("cluster", 2, List.of(member("a")), List.of(deleted)));
    nowMillis += 1_000;
    settle();

    Files.delete(blocker);
    nowMillis += 1_000;
    settle();

    assertThat(store.status().problem()).isNull();
    assertThat(shipperLink.reading).isTrue();
  }

  @Test
  void aTrimFreesWholeBlocksAndKeepsTheRest() {
    ship(0, 100, 0);
    peerHolds(100);
    nowMillis += 60_000;
    settle();
    long before = store.status().diskBytes();

    store.trim(RUN, Map.of(HISTORY, 70L));
    settle();

    store.read(RUN, HISTORY, 64, new byte[36], 36);
    assertThatThrownBy(() -> store.read(RUN, HISTORY, 63, new byte[1], 1))
        .hasMessageContaining("trimmed");
    assertThat(store.status().diskBytes()).isEqualTo(before - 4 * (16 + 4));
  }

  @Test
  void aCopyThatEndsBeforeATrimGoesOnFromThere() {
    ship(0, 10, 0);
    store.trim(RUN, Map.of(HISTORY, 70L));
    settle();
    ship(64, 16, 0);
    peerHolds(80);
    settle();

    assertThat(growth).endsWith("80 alive 0");
    store.read(RUN, HISTORY, 70, new byte[10], 10);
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
      Link.Handler link = store.accept(new TestLink());
      try {
        link.received(
            random.nextBoolean()
                ? new Message.Ship("h")
                : new Message.Follow("b", 0, List.of(), List.of()));
        for (int i = 0; i < 10; i++) {
          link.received(anyMessage(random));
        }
      } catch (MalformedException e) {
        refused++;
      }
      link.closed();
    }
    ship(0, 10, 0);
    peerHolds(10);
    settle();

    assertThat(refused).isPositive();
    assertThat(growth).endsWith("10 alive 0");
  }

  private static Message anyMessage(Random random) {
    int slot = random.nextInt(2);
    long offset = random.nextBoolean() ? 0 : 1L << random.nextInt(56);
    var piece = new Message.Piece(slot, offset, new byte[random.nextInt(3)], random.nextLong());
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> new Message.Declare("other", List.of((long) random.nextInt(9)));
      case 3, 4 -> new Message.Append(List.of(piece));
      case 5, 6 -> new Message.Fetch(List.of(new Message.Range(slot, offset, random.nextInt(99))));
      default -> new Message.Fetched(List.of(piece));
    };
  }

  private void ship(long offset, int length, long aliveMicros) {
    var piece = new Message.Piece(0, offset, new byte[length], aliveMicros);
    shipper.received(new Message.Append(List.of(piece)));
  }

  private void peerHolds(long length) {
    Link.Handler peer = peers.get(0);
    peer.received(new Message.Welcome("cluster", "b"));
    peer.received(new Message.Declare(RUN, List.of(HISTORY)));
    peer.received(new Message.Holdings(List.of(new Message.Holding(0, length, 0, 0))));
  }

  private void settle() {
    do {
      while (!diskJobs.isEmpty()) {
        diskJobs.remove().run();
      }
      nowMillis += Store.TICK_MILLIS;
      store.tick();
    } while (!diskJobs.isEmpty());
  }

  private static ClusterView.Member member(String id) {
    return new ClusterView.Member(id, new Address(id, 1));
  }

  private Clock clock() {
    return new Clock() {
      @Override
      public long millis() {
        return nowMillis;
      }

      @Override
      public long wallMicros() {
        return 0;
      }
    };
  }

  private Loop loop() {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        task.run();
      }

      @Override
      public void after(long millis, Runnable task) {
        diskJobs.add(
            () -> {
              nowMillis += millis;
              task.run();
            });
      }
    };
  }

  private Worker worker() {
    return new Worker() {
      @Override
      public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        diskJobs.add(
            () -> {
              try {
                done.accept(job.run());
              } catch (IOException e) {
                failed.accept(e);
              }
            });
      }
    };
  }
}
