package io.cutwatch.store;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one store.
 *
 * @param missingCopies histories that belong here, of which confirmed bytes are missing
 * @param missingBytes how many confirmed bytes they lack
 * @param share what belongs here, and which of it is missing
 * @param problem why it takes no writes just now, such as a full disk
 * @param doubts why more may be missing than it can tell
 * @param badFiles how many it has found damaged or unreadable since its start
 * @param reconfirming it has {@code RecoveredBytes} that are not confirmed again, and so not
 *     offered
 * @param hosts the shippers that are connected
 */
public record StoreStatus(
    long diskBytes,
    int histories,
    int missingCopies,
    long missingBytes,
    Share share,
    @Nullable String problem,
    Doubts doubts,
    int badFiles,
    boolean reconfirming,
    List<Host> hosts) {
  /**
   * The groups that belong on a store, and their histories of which it knows bytes to be missing.
   */
  public record Share(Set<Integer> groups, List<Lack> lacks) {
    public static final Share NONE = new Share(Set.of(), List.of());
  }

  /**
   * A history of which bytes are missing.
   *
   * @param offered another store has some of them
   * @param isHole this one has later bytes, which it offers only once the hole is filled
   */
  public record Lack(String run, long history, boolean offered, boolean isHole) {}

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
