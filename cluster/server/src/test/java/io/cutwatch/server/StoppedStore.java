package io.cutwatch.server;

import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.Store;
import io.cutwatch.store.disk.LocalDisk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds out what a store's files hold, by recovering a store that is alone and runs no task. */
final class StoppedStore implements Loop, Worker {
  private StoppedStore() {}

  /** It may write to the directory, so give it a copy. */
  static boolean hasAllOf(Path copy, String run, StoredHistory history) throws IOException {
    var idle = new StoppedStore();
    try (var disk = new LocalDisk(copy)) {
      var world =
          new Store.Environment(
              Clock.SYSTEM,
              disk,
              (address, handler) -> {
                throw new AssertionError("it has no peer");
              },
              name -> idle,
              idle);
      var store =
          new Store(
              "alone",
              world,
              StoreLimits.DEFAULT,
              (name, id, length, aliveMicros) -> {},
              request -> new CompletableFuture<>());
      var self = new ClusterView.Member("alone", new Address("127.0.0.1", 1));
      store.viewChanged(new ClusterView("alone", 1, List.of(self), List.of()));
      int length = (int) history.length();
      try {
        store.read(run, HistoryIds.parse(history.history()), 0, new byte[length], length);
        return true;
      } catch (UncheckedIOException lacking) {
        return false;
      }
    }
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void after(long millis, Runnable task) {}

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {}
}
