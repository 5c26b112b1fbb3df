package io.cutwatch.wire;

import java.util.List;

/**
 * What travels on a link to a store. The end that dials is a shipper or a following store.
 *
 * <pre>
 * shipper:  Ship, then Declare, Append, Request, SpoolUse
 *   store:  Welcome, then View, Mirroring, Holdings, Reply
 * follower: Follow, then Follow, Fetch
 *   store:  Welcome, then Declare, Holdings, Fetched
 * </pre>
 *
 * <p>A link names a history by its <em>slot</em>: the number of histories declared on it before.
 */
@SuppressWarnings("ArrayRecordComponent") // History bytes are handed on, never compared.
public sealed interface Message {
  /** The most histories that one link may declare. */
  int MAX_SLOTS = 250_000;

  /** The most bytes that one {@link Fetch} may ask for. */
  int MAX_FETCH_BYTES = 1 << 20;

  /** Opens a shipper's link. */
  record Ship(String host) implements Message {}

  /**
   * Asks to hear of the histories that belong on a member, and all those of some runs.
   *
   * @param placement the {@link Placement#fingerprint} of the members that it goes by
   * @param surplusGroups also asks for these groups, of which it has copies that belong elsewhere
   */
  record Follow(
      String member, long placement, List<String> mirroredRuns, List<Integer> surplusGroups)
      implements Message {}

  /** Tells a shipper the runs that a store's node reads as they come. */
  record Mirroring(List<String> runs) implements Message {}

  /** Says who answered, so that no disk is counted under two addresses or for another cluster. */
  record Welcome(String cluster, String member) implements Message {}

  /** The cluster as it concerns one shipper: no other host is among those awaited. */
  record View(ClusterView view) implements Message {}

  /** Gives the next slots to histories of a run. */
  record Declare(String run, List<Long> histories) implements Message {}

  /** Bytes from spools. */
  record Append(List<Piece> pieces) implements Message {}

  /** What a store has of the histories that changed. */
  record Holdings(List<Holding> holdings) implements Message {}

  /** Asks for bytes. A link has one such question open at a time. */
  record Fetch(List<Range> ranges) implements Message {}

  /** Answers a {@link Fetch}, leaving out what could not be read. */
  record Fetched(List<Piece> pieces) implements Message {}

  /** A request for the ledger. */
  record Request(long id, HostRequest request) implements Message {}

  /** Says why the ledger did not commit a request, or has no such text if it did. */
  record Reply(long id, String problem) implements Message {}

  /** A shipper's account of its spools. */
  record SpoolUse(int spools, long spoolBytes, long unconfirmedBytes) implements Message {}

  /**
   * Bytes of a history, perhaps none.
   *
   * @param aliveMicros a wall time at which the process was alive and its history went no further
   *     than this piece, or 0
   */
  record Piece(int slot, long offset, byte[] bytes, long aliveMicros) {
    public long end() {
      return offset + bytes.length;
    }
  }

  /**
   * One history on one store.
   *
   * @param held how much is synced to its disk and not known to be damaged; this can fall
   * @param confirmed how much it knows to have been synced by enough stores
   * @param aliveMicros as in a {@link Piece} that ends at {@code confirmed}
   */
  record Holding(int slot, long held, long confirmed, long aliveMicros) {}

  /** A stretch of a history. */
  record Range(int slot, long offset, int length) {}
}
