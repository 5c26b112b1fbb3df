package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.util.ArrayList;
import java.util.List;

/**
 * What a store has and knows of one stream. It holds a page until it is confirmed, hands it on, and
 * keeps it a moment longer for peers that ask. Its partition gets a page only once the log has it
 * too, since what a partition has counts as a copy. If the log passes over a confirmed page, repair
 * brings its bytes. For the store's thread.
 */
final class Stream {
  /** How much of the stream a connected peer says that it holds. */
  static final class Claim {
    final FollowedStore peer;
    long held;

    Claim(FollowedStore peer) {
      this.peer = peer;
    }
  }

  /**
   * A mirror that misses a page hears of its bytes only a second later, and must then fetch them.
   * So pages outlast a mirror's stall of this length.
   */
  static final long MIRROR_PATIENCE_MILLIS = 5_000;

  private static final int TICKS_KEPT = 3;
  private static final int TICKS_KEPT_FOR_MIRRORS =
      (int) (MIRROR_PATIENCE_MILLIS / Store.TICK_MILLIS);
  private static final int IDLE_TICKS_KEPT = 100;

  final StreamId id;
  final Partition partition;
  final List<Claim> claims = new ArrayList<>(2);
  final Arrivals arrivals = new Arrivals();

  /** The pages before this are for this store's disk, and not only for its mirror. */
  long kept;

  /** The pages before this need not be given to the log. */
  long logged;

  /** As {@link Message.Position#held}. */
  long synced;

  long confirmed;

  /** The latest epoch of those who have sent its pages. */
  long epoch;

  /** The end of the pages that its shipper has sent here itself. */
  long shipped;

  long fetchedAtMillis;
  long fetchAgainAtMillis;
  boolean awaitingLog;

  private final StoreCatalog catalog;
  private final List<Page> pages = new ArrayList<>();

  /** The latest tick first. */
  private final long[] handedAtTick = new long[TICKS_KEPT_FOR_MIRRORS + 1];

  private long first;
  private long handed;
  private long replayed;
  private long unconfirmedBytes;
  private long countedBytes;
  private long handedBytes;
  private int idleTicks;

  Stream(StreamId id, Partition partition, StoreCatalog catalog) {
    this.id = id;
    this.partition = partition;
    this.catalog = catalog;
  }

  /** The number of the first page that has not come. */
  long next() {
    return first + pages.size();
  }

  /** The number of the first page that has not been handed on. */
  long handed() {
    return handed;
  }

  Message.Position position() {
    return new Message.Position(id, synced, confirmed);
  }

  /**
   * Takes the new pages of a stretch, and returns their bytes. It skips missing pages that are
   * confirmed: they need no word from this store, and repair brings their bytes.
   */
  long accept(Stretch stretch, boolean keep) {
    idleTicks = 0;
    confirm(stretch.confirmed());
    if (stretch.first() > next()) {
      if (stretch.first() > confirmed) {
        return 0;
      }
      pages.clear();
      handedBytes = 0;
      first = stretch.first();
      handed = first;
    }
    long bytes = 0;
    while (next() < stretch.end()) {
      Page page = stretch.pages().get((int) (next() - stretch.first()));
      pages.add(page);
      bytes += page.length();
    }
    unconfirmedBytes += bytes;
    kept = keep ? next() : kept;
    confirm(confirmed);
    return bytes;
  }

  /** Takes a stretch from the log of before a restart. */
  void replay(Stretch stretch) {
    replayed = Long.MAX_VALUE;
    accept(stretch, true);
    replayed = next();
  }

  /** Call when the log has synced a stretch. Others may have confirmed some of it first. */
  void noteSynced(Stretch stretch) {
    long end = Math.min(stretch.end(), handed);
    for (long at = Math.max(stretch.first(), inLog()); at < end; at++) {
      catalog.keep(partition, stretch.pages().get((int) (at - stretch.first())));
    }
    synced = Math.max(synced, stretch.end());
  }

  /** The confirmed pages need this store's word no more, so the log need not have them. */
  void passOverConfirmed() {
    synced = Math.max(synced, Math.min(kept, handed));
  }

  /** The log has the pages before this, or has passed over them. */
  private long inLog() {
    return Math.max(synced, replayed);
  }

  void claim(FollowedStore peer, long held) {
    for (Claim claim : claims) {
      if (claim.peer == peer) {
        claim.held = held;
        return;
      }
    }
    claims.add(new Claim(peer));
    claim(peer, held);
  }

  long heldBy(FollowedStore peer) {
    return claims.stream().filter(claim -> claim.peer == peer).mapToLong(claim -> claim.held).sum();
  }

  /** Confirms what two stores hold that are apart, this one included. */
  void recount() {
    Placement placement = catalog.placement();
    long upTo = placement.quorum() == 1 && partition.belongsHere ? synced : 0;
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      long other = placement.areApart(catalog.address(), claim.peer.address) ? synced : 0;
      for (int j = 0; j < i; j++) {
        if (placement.areApart(claims.get(j).peer.address, claim.peer.address)) {
          other = Math.max(other, claims.get(j).held);
        }
      }
      upTo = Math.max(upTo, Math.min(claim.held, other));
    }
    confirm(upTo);
  }

  void confirm(long upTo) {
    confirmed = Math.max(confirmed, upTo);
    for (; handed < Math.min(confirmed, next()); handed++) {
      Page page = pages.get((int) (handed - first));
      unconfirmedBytes -= page.length();
      handedBytes += page.length();
      catalog.pageConfirmed(partition, page, handed < inLog());
      if (handed + 1 == replayed) {
        partition.recovered.remove(id);
      }
      idleTicks = 0;
    }
    // Pages that are only for the mirror must not stop the shippers, who may be about to confirm
    // them.
    long count = kept > handed ? unconfirmedBytes : 0;
    catalog.unconfirmedBytes += count - countedBytes;
    countedBytes = count;
  }

  /**
   * The pages that it has from one number to another: at least one if it can, and few past a size.
   */
  Stretch stretch(long from, long to, long maxBytes) {
    return startingAt(Math.max(from, firstRecent()), to, maxBytes);
  }

  /** As {@link #stretch}, but with the older pages too, if they leave the mirror no hole. */
  Stretch stretchForMirror(long from, long maxBytes) {
    return startingAt(from >= first ? from : firstRecent(), next(), maxBytes);
  }

  private Stretch startingAt(long start, long to, long maxBytes) {
    List<Page> taken = new ArrayList<>();
    for (long at = start, bytes = 0; at < Math.min(to, next()) && bytes < maxBytes; at++) {
      Page page = pages.get((int) (at - first));
      taken.add(page);
      bytes += page.length();
    }
    return new Stretch(id, confirmed, start, taken);
  }

  /** The stream's part of {@link StoreCatalog#unconfirmedBytes}. */
  long countedBytes() {
    return countedBytes;
  }

  /** The pages before this are kept only for mirrors. */
  private long firstRecent() {
    return Math.max(first, handedAtTick[TICKS_KEPT]);
  }

  /**
   * Lets go of old pages. Returns false once the stream may be forgotten, since every message about
   * it says where it stands.
   *
   * @param bytesForMirrors how much it may keep for the mirrors of other nodes
   */
  boolean tick(long bytesForMirrors) {
    System.arraycopy(handedAtTick, 0, handedAtTick, 1, TICKS_KEPT_FOR_MIRRORS);
    handedAtTick[0] = handed;
    long expired = handedAtTick[TICKS_KEPT_FOR_MIRRORS];
    int old = 0;
    while (first + old < firstRecent()
        && (first + old < expired || handedBytes > bytesForMirrors)) {
      handedBytes -= pages.get(old++).length();
    }
    pages.subList(0, old).clear();
    first += old;
    return !pages.isEmpty() || awaitingLog || ++idleTicks < IDLE_TICKS_KEPT;
  }
}
