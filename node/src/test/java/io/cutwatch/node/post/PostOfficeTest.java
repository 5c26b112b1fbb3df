package io.cutwatch.node.post;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.checker.Post;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.store.StoreServer;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PostOfficeTest {
  private static final long MOMENT_NANOS = Duration.ofMillis(1).toNanos();

  private final List<Address> addresses = FreePorts.forNodes(2);
  private final List<Office> offices = new ArrayList<>();
  private final List<Mailbox> lanes = new ArrayList<>();
  private final AtomicBoolean calledOff = new AtomicBoolean();
  private Path root;
  private Credential credential;

  /** A node's post, behind its store's port. Its indexer of the run sends each letter back. */
  private final class Office implements AutoCloseable {
    final String name;
    final PostOffice post;
    final StoreServer store;
    @Nullable Counter counter;
    final List<Long> gone = new ArrayList<>();
    int letters;

    Office(int node, String cluster) {
      Address address = addresses.get(node);
      name = address.toString();
      post = new PostOffice(address, credential);
      post.clusterIs(
          cluster,
          addresses.stream().map(a -> new ClusterView.Member(a.toString(), a.store())).toList());
      var config =
          new StoreConfig(name, root.resolve("store-" + node), address.store(), credential);
      store =
          StoreServer.start(
              config, (run, id, length, alive) -> {}, request -> new CompletableFuture<>());
      store.divertCorrespondents(post::admit);
      offices.add(this);
    }

    Office startIndexer() {
      counter = post.counter("r");
      return this;
    }

    void echo() {
      Counter open = counter;
      if (open != null) {
        open.poll(0, () -> false);
        open.drainInto(
            (asker, letter) -> {
              letters++;
              open.send(asker, letter);
            },
            gone::add);
      }
    }

    void stopIndexer() {
      if (counter != null) {
        counter.close();
        counter = null;
      }
    }

    Mailbox mailbox() {
      Mailbox opened = post.mailbox("r", calledOff::get);
      lanes.add(opened);
      return opened;
    }

    @Override
    public void close() {
      stopIndexer();
      store.close();
    }
  }

  @BeforeEach
  void createCredential(@TempDir Path root) {
    this.root = root;
    credential = Credential.create(root.resolve("credential"));
  }

  @AfterEach
  void closeOffices() {
    lanes.forEach(Mailbox::close);
    offices.forEach(Office::close);
  }

  @Test
  void lettersOfAnySizeComeBackInOrderToTheLaneThatAsked() {
    var here = new Office(0, "c").startIndexer();
    var there = new Office(1, "c").startIndexer();
    var random = new Random(1);
    Mailbox lane = here.mailbox();
    Mailbox other = here.mailbox();
    for (Office to : List.of(here, there)) {
      List<byte[]> sent = new ArrayList<>();
      for (int i = 0; i < 500; i++) {
        byte[] letter = new byte[i == 250 ? PostOffice.MAX_LETTER_BYTES : random.nextInt(2_000)];
        random.nextBytes(letter);
        sent.add(letter);
        lane.send(to.name, letter);
        other.send(to.name, new byte[] {(byte) i});
      }
      for (int i = 0; i < sent.size(); i++) {
        Post.Letter echo = next(lane);
        assertThat(echo.node()).isEqualTo(to.name);
        assertThat(echo.bytes()).isEqualTo(sent.get(i));
        assertThat(next(other).bytes()).containsExactly(i);
      }
    }
    lanes.forEach(Mailbox::close);
    lanes.clear();
    until(() -> here.gone.size() == 2 && there.gone.size() == 2);
    assertThat(there.post.askedRuns()).isEmpty();
  }

  @Test
  void aLetterWaitsForAnIndexerThatHasYetToStart() {
    var here = new Office(0, "c");
    var there = new Office(1, "c");
    Mailbox lane = here.mailbox();
    for (Office to : List.of(here, there)) {
      lane.send(to.name, new byte[] {1});
      until(() -> to.post.askedRuns().contains("r"));
      to.startIndexer();
      assertThat(next(lane).node()).isEqualTo(to.name);
    }
  }

  @Test
  void aLaneGetsThroughAgainOnceAnIndexerOrItsNodeHasRestarted() {
    Mailbox lane = new Office(0, "c").mailbox();
    var there = new Office(1, "c").startIndexer();
    sendUntilEchoed(lane, there, 1);
    there.stopIndexer();
    sendUntilEchoed(lane, there.startIndexer(), 2);
    offices.remove(there);
    there.close();
    sendUntilEchoed(lane, new Office(1, "c").startIndexer(), 3);
  }

  private void sendUntilEchoed(Mailbox lane, Office to, int mark) {
    until(
        () -> {
          lane.send(to.name, new byte[] {(byte) mark});
          Post.Letter echo = lane.receive(MOMENT_NANOS);
          return echo != null && echo.bytes()[0] == mark;
        });
  }

  @Test
  void aNodeOfAnotherClusterIsSentNothing() {
    Mailbox lane = new Office(0, "c").mailbox();
    var stranger = new Office(1, "other").startIndexer();
    lane.send(stranger.name, new byte[] {1});
    until(() -> !stranger.gone.isEmpty());
    assertThat(stranger.letters).isZero();
  }

  @Test
  void aLaneThatIsCalledOffStopsWaiting() {
    Mailbox lane = new Office(0, "c").mailbox();
    assertThat(lane.receive(MOMENT_NANOS)).isNull();
    calledOff.set(true);
    assertThatThrownBy(() -> lane.receive(Long.MAX_VALUE))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void stuckReadersHoldBoundedMemoryAndDoNotSilenceOthers() {
    var bytesOfAll = new AtomicLong();
    List<Tray<String>> stuck = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var tray = new Tray<String>(bytesOfAll);
      stuck.add(tray);
      for (int letter = 0; letter < 1_000; letter++) {
        tray.offer("letter", 50_000);
      }
    }
    assertThat(bytesOfAll.get()).isLessThan(5 * Tray.MOST_BYTES);
    var healthy = new Tray<String>(bytesOfAll);
    assertThat(healthy.offer("letter", 1 << 20)).isTrue();
    assertThat(healthy.poll()).isEqualTo("letter");
    stuck.forEach(Tray::close);
    assertThat(bytesOfAll).hasValue(0);
  }

  /** The test's thread is that of every lane and indexer. */
  private void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
      offices.forEach(Office::echo);
      lanes.forEach(lane -> lane.poll(MOMENT_NANOS, () -> false));
    }
  }

  private Post.Letter next(Mailbox lane) {
    var letter = new AtomicReference<Post.Letter>();
    until(() -> letter.updateAndGet(none -> lane.receive(0)) != null);
    return letter.get();
  }
}
