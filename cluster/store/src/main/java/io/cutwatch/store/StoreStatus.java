package io.cutwatch.store;

import io.cutwatch.model.ClockOffset;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one store.
 *
 * @param missingCopies histories that belong here, of which confirmed bytes are missing
 * @param share what belongs here, and which of it is missing
 * @param problem why it takes no writes just now, such as a full disk
 * @param blindSpots why more may be missing than it can tell
 * @param hosts the shippers that are connected
 */
public record StoreStatus(
    long diskBytes,
    int histories,
    int missingCopies,
    Share share,
    @Nullable String problem,
    BlindSpots blindSpots,
    List<Host> hosts) {
  /**
   * The groups that belong on a store, and their histories of which it knows bytes to be missing.
   *
   * @param stored the groups of which it has bytes, wherever they belong
   */
  public record Share(Set<Integer> groups, List<Lack> lacks, Set<Integer> stored) {
    public static final Share NONE = new Share(Set.of(), List.of(), Set.of());
  }

  /**
   * A history of which bytes are missing.
   *
   * @param offered another store has some of them
   */
  public record Lack(String run, long history, boolean offered) {}

  /**
   * What a store has not been able to look at.
   *
   * @param unheard the addresses of the stores that have not told it all that they have
   * @param unreadable its own files
   */
  public record BlindSpots(List<String> unheard, List<String> unreadable) {
    public static final BlindSpots NONE = new BlindSpots(List.of(), List.of());
  }

  /** A shipper's latest account of its spools. */
  public record Host(
      String host,
      String project,
      List<Long> spoolIds,
      int spools,
      long spoolBytes,
      long unconfirmedBytes,
      @Nullable String problem,
      @Nullable ClockOffset clock) {}
}
