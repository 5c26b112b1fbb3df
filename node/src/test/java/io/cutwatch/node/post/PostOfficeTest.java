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
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PostOfficeTest {
  private static final long MOMENT_NANOS = Duration.ofMillis(5).toNanos();

  private final List<Address> addresses = FreePorts.forNodes(2);
  private final List<Office> offices = new ArrayList<>();
  private final AtomicBoolean calledOff = new AtomicBoolean();
  private Path root;
  private Credential credential;

  /** A node's post, behind its store's port. Its indexer of the run sends each letter back. */
  private final class Office implements AutoCloseable {
    final String name;
    final PostOffice post;
    final StoreServer store;
    final Desk desk;
    final List<Long> gone = new ArrayList<>();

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
      desk = post.desks().attend("r", () -> {});
      offices.add(this);
    }

    Mailbox mailbox() {
      return post.mailbox("r", () -> {}, calledOff::get);
    }

    @Override
    public void close() {
      post.close();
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
    offices.forEach(Office::close);
  }

  @Test
  void lettersOfAnySizeComeBackInOrderToTheLaneThatAsked() {
    var here = new Office(0, "c");
    var there = new Office(1, "c");
    var random = new Random(1);
    for (Office to : List.of(here, there)) {
      try (Mailbox lane = here.mailbox();
          Mailbox other = here.mailbox()) {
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
      while (to.gone.size() < 2) {
        echo();
      }
      assertThat(to.post.desks().askedRuns()).isEmpty();
    }
  }

  @Test
  void aLaneGetsThroughAgainToANodeThatHasRestarted() {
    Mailbox lane = new Office(0, "c").mailbox();
    var there = new Office(1, "c");
    lane.send(there.name, new byte[] {1});
    assertThat(next(lane).bytes()).containsExactly(1);
    offices.remove(there);
    there.close();
    var again = new Office(1, "c");
    while (!lane.hasLetters()) {
      lane.send(again.name, new byte[] {2});
      pause(again);
    }
    assertThat(next(lane).bytes()).containsExactly(2);
  }

  @Test
  void aNodeOfAnotherClusterIsSentNothing() {
    var here = new Office(0, "c");
    var stranger = new Office(1, "other");
    Route.Line line = here.post.routeTo(stranger.name).open("r", reply -> {});
    line.send(new byte[] {1});
    while (!line.isBroken()) {
      pause(here);
      assertThat(stranger.post.desks().askedRuns()).isEmpty();
    }
    assertThat(stranger.gone).isEmpty();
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

  private void echo() {
    assertThat(Thread.currentThread().isInterrupted()).isFalse();
    offices.forEach(office -> office.desk.drainInto(office.desk::send, office.gone::add));
  }

  private void pause(Office office) {
    echo();
    try (Mailbox idle = office.mailbox()) {
      idle.receive(MOMENT_NANOS);
    }
  }

  private Post.Letter next(Mailbox lane) {
    Post.Letter letter = null;
    while (letter == null) {
      echo();
      letter = lane.receive(MOMENT_NANOS);
    }
    return Objects.requireNonNull(letter);
  }
}
