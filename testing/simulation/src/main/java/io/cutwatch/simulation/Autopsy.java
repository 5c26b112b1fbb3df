package io.cutwatch.simulation;

import io.cutwatch.store.Store;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out what a disk holds, by recovering a store from it that is alone and so serves it all.
 */
final class Autopsy {
  private Autopsy() {}

  static Store recover(FakeDisk disk, World world) {
    Life none = new Life("autopsy", world.time, () -> {});
    none.end();
    var environment =
        new Store.Environment(
            world.time,
            disk,
            world.network.dialerOf(none),
            worker -> new FakeWorker(none, world.time, () -> 0),
            none);
    try {
      Store store =
          new Store(
              "alone",
              environment,
              world.limits,
              (run, history, length, aliveMicros) -> {},
              request -> new CompletableFuture<>());
      var self = new ClusterView.Member("alone", new Address("autopsy", 1));
      store.viewChanged(new ClusterView("autopsy", 1, List.of(self), List.of()));
      return store;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
