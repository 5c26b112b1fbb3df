package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostControl;

/** A store on a real disk and network. Thread-safe. */
public final class StoreServer implements AutoCloseable {
  private StoreServer() {}

  /** Recovers the directory and listens. Nothing is stored before the first view arrives. */
  public static StoreServer start(StoreConfig config, GrowthListener growth, HostControl control) {
    throw new UnsupportedOperationException();
  }

  /** Where it listens. */
  public Address address() {
    throw new UnsupportedOperationException();
  }

  /** Call whenever members, runs or awaited hosts change. Does not block. */
  public void viewChanged(ClusterView view) {}

  /** Whether to keep every history of a run here, and not only those that belong here. */
  public void mirror(String run, boolean wanted) {}

  /** Tells a listener, on this thread, how much of each of a run's histories can be read now. */
  public void histories(String run, GrowthListener into) {}

  /**
   * Reads confirmed bytes.
   *
   * @throws java.io.UncheckedIOException if they are not here or are damaged. The store then
   *     fetches them from its peers, and reports the history's growth again
   */
  public void read(String run, long history, long offset, byte[] into, int length) {}

  public StoreStatus status() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
