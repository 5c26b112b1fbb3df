package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.disk.ThreadWorker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostControl;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StoreServerTest {
  private static final RuntimeException BUG = new IllegalStateException("a bug");
  private static final GrowthListener DEAF = (run, history, length, alive) -> {};
  private static final HostControl WILLING =
      request -> CompletableFuture.completedFuture(List.of());

  @TempDir Path directory;

  @Test
  void anExceptionWhileItHandlesAMessageStopsIt() {
    HostControl broken =
        request -> {
          throw BUG;
        };
    try (StoreServer store = start(DEAF, broken)) {
      shipUntilClosed(
          store,
          new Message.Request(1, new HostRequest.Register(HostId.named("host"), "", List.of())));
      assertStopped(store);
    }
  }

  @Test
  void anExceptionAfterASyncStopsIt() {
    GrowthListener broken =
        (run, history, length, alive) -> {
          throw BUG;
        };
    try (StoreServer store = start(broken, WILLING)) {
      store.mirror("r", true);
      shipUntilClosed(store, page(0));
      assertStopped(store);
    }
  }

  @Test
  void aWrongMessageCostsOnlyItsLink() {
    try (StoreServer store = start(DEAF, WILLING)) {
      shipUntilClosed(store, page(7));
      assertThat(store.status().problem()).isNull();
    }
  }

  @Test
  void aJobIsRetriedAfterAFaultOfTheDiskButNotAfterABug() throws InterruptedException {
    BlockingQueue<Runnable> storeThread = new LinkedBlockingQueue<>();
    BlockingQueue<IOException> retried = new LinkedBlockingQueue<>();
    var full = new IOException("no space");
    try (var worker = new ThreadWorker("test", storeThread::add)) {
      for (RuntimeException thrown : List.of(new UncheckedIOException(full), BUG)) {
        worker.submit(
            () -> {
              throw thrown;
            },
            result -> {},
            retried::add);
      }
      storeThread.take().run();
      assertThatThrownBy(storeThread.take()::run).isSameAs(BUG);
      assertThat(retried).containsExactly(full);
    }
  }

  /** The command line shows only the message. */
  @Test
  void aStoreThatCannotOpenSaysWhy() throws IOException {
    directory = Files.createFile(directory.resolve("file")).resolve("store");
    assertThatThrownBy(() -> start(DEAF, WILLING))
        .hasMessageContainingAll("cannot open the store", "FileSystemException");
  }

  private static Message page(long number) {
    Page page = SteppedStore.page(1, 0, 10, 0);
    return new Message.Pages(
        List.of(new Stretch(new StreamId("r", 1, 1), 0, number, List.of(page))));
  }

  private static void assertStopped(StoreServer store) {
    assertThat(store.failure()).isSameAs(BUG);
    // Any status would say that it lacks nothing, and let its node vouch for it.
    assertThatThrownBy(store::status)
        .isInstanceOf(CompletionException.class)
        .hasMessageContainingAll("has stopped", "a bug");
  }

  private StoreServer start(GrowthListener growth, HostControl control) {
    var config = new StoreConfig("one", directory, new Address(Address.LOOPBACK, 0), null);
    StoreServer store = StoreServer.start(config, growth, control);
    var self = new ClusterView.Member("one", store.address());
    store.viewChanged(new ClusterView("cluster", 1, List.of(self), List.of()));
    assertThat(store.status().problem()).isNull();
    return store;
  }

  private static void shipUntilClosed(StoreServer store, Message... messages) {
    var closed = new CompletableFuture<Boolean>();
    var handler =
        new Link.Handler() {
          @Override
          public void received(Message message) {}

          @Override
          public void closed() {
            closed.complete(true);
          }
        };
    try (var shipper = new Transport("shipper", null)) {
      shipper.execute(
          () -> {
            Link link = shipper.dial(store.address(), handler);
            link.send(new Message.Ship("host"));
            List.of(messages).forEach(link::send);
          });
      assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
    }
  }
}
