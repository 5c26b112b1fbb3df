package io.cutwatch.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one store.
 *
 * @param missingCopies histories that belong here, of which confirmed bytes are missing
 * @param missingBytes how many confirmed bytes they lack
 * @param problem why it takes no writes just now, such as a full disk
 * @param doubts why more may be missing than it can tell
 * @param hosts the shippers that are connected
 */
public record StoreStatus(
    long diskBytes,
    int histories,
    int missingCopies,
    long missingBytes,
    @Nullable String problem,
    Doubts doubts,
    List<Host> hosts) {
  /**
   * What a store has not been able to look at.
   *
   * @param unheard the addresses of the stores that have not told it all that they have
   * @param unreadable its own files
   */
  public record Doubts(List<String> unheard, List<String> unreadable) {
    public static final Doubts NONE = new Doubts(List.of(), List.of());
  }

  /** A shipper's latest account of its spools. */
  public record Host(
      String host,
      List<Long> spoolIds,
      int spools,
      long spoolBytes,
      long unconfirmedBytes,
      @Nullable String problem) {}
}
