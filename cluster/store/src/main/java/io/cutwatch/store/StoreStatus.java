package io.cutwatch.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one store.
 *
 * @param missingCopies histories that belong here, of which confirmed bytes are missing
 * @param missingBytes how many confirmed bytes they lack
 * @param problem why it takes no writes just now, such as a full disk
 * @param hosts the shippers that are connected
 */
public record StoreStatus(
    long diskBytes,
    int histories,
    int missingCopies,
    long missingBytes,
    @Nullable String problem,
    List<Host> hosts) {

  /** A shipper's latest account of its spools. */
  public record Host(
      String host, int spools, long spoolBytes, long unconfirmedBytes, @Nullable String problem) {}
}
