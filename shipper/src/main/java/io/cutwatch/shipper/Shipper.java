package io.cutwatch.shipper;

import java.time.Duration;

/** Ships the spools of a host, on a thread of its own. Thread-safe. */
public final class Shipper implements AutoCloseable {
  private Shipper() {}

  /** Returns at once, and keeps trying while the cluster is unreachable. */
  public static Shipper start(ShipperConfig config) {
    throw new UnsupportedOperationException();
  }

  /** Waits until the cluster has answered and, unless it ships only one run, knows this host. */
  public boolean awaitReady(Duration timeout) throws InterruptedException {
    return false;
  }

  /**
   * Ships and lists what there is, then takes this host off the cluster's list.
   *
   * @return false if the host stays listed, because time ran out or a process is still running
   */
  public boolean retire(Duration timeout) throws InterruptedException {
    return false;
  }

  /** Blocks until it is closed, or throws the failure that stopped it. */
  public void awaitTermination() throws InterruptedException {}

  /** Stops without retiring. The next shipper of the spool root carries on. */
  @Override
  public void close() {}
}
