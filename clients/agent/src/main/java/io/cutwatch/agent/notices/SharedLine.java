package io.cutwatch.agent.notices;

import io.cutwatch.probe.StampBoard;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Carries notices between two ends on one host, with no call of the kernel. They go on the board.
 * Before each write, the sender also sets its <b>head</b>: how many notices it has put, and how far
 * its bytes go. So a reader knows when there is no further notice, and a write with no news needs
 * none.
 *
 * <p>If their slot is in use, or either loses its {@link SharedEnd}, both use datagrams. One thread
 * at a time may send, and one may take.
 */
final class SharedLine implements Notices {
  // A head has the low bits of each number, which is enough to compare it with the reader's own.
  private static final int COUNT_BITS = 24;
  private static final long CLOSED_BIT = 1L << (COUNT_BITS - 1);
  private static final long COUNT_MASK = CLOSED_BIT - 1;

  /** A killed process leaves its ends open. */
  private static final long KEPT_NANOS = TimeUnit.HOURS.toNanos(1);

  /** More than the board holds. */
  private static final int MOST_SOUGHT = 1 << 16;

  private static final int SLOT_BYTES = 2 * SharedEnd.BYTES;

  private final StampBoard board;
  private final long id;
  private final SharedEnd own;
  private final SharedEnd theirs;

  // The other end is of this connection, and of no other with its addresses, if it began then.
  private final long after;
  private final long until;

  private volatile long peer;
  private volatile long peerSince;
  private volatile boolean isAbandoned;
  private long ownHead;

  private long theirHead;
  private long sought;
  private @Nullable Notice taken;
  private @Nullable Notice upcoming;

  /**
   * What the processes of a host share.
   *
   * @param network tells apart namespaces, which may use the same addresses, and boots
   * @param turnedAway by slots, when this process last accepted a connection and found one in use
   */
  record Host(StampBoard board, ByteBuffer memory, long network, AtomicLongArray turnedAway) {
    Host(StampBoard board, ByteBuffer memory, long network) {
      this(board, memory, network, new AtomicLongArray(1024));
    }
  }

  /**
   * @param since when the client began to connect, or the server accepted
   * @param listeningSince null for a client
   */
  SharedLine(
      Host host,
      long id,
      InetSocketAddress client,
      InetSocketAddress server,
      long since,
      @Nullable Long listeningSince) {
    board = host.board();
    this.id = id;
    long route = SharedEnd.hash(host.network() + client.getAddress().hashCode());
    route =
        SharedEnd.hash(SharedEnd.hash(route + server.getAddress().hashCode()) + server.getPort());
    long key = route + client.getPort(); // So one host's connections to a port share no slot.
    int slot = Math.floorMod(key, host.memory().capacity() / SLOT_BYTES) * SLOT_BYTES;
    var ofClient = new SharedEnd(host.memory(), slot, key);
    var ofServer = new SharedEnd(host.memory(), slot + SharedEnd.BYTES, key);
    own = listeningSince == null ? ofClient : ofServer;
    theirs = listeningSince == null ? ofServer : ofClient;
    int alias = Math.floorMod(key, host.turnedAway().length());
    long lastAccept = Math.max(ofServer.since(), host.turnedAway().get(alias));
    after = listeningSince == null ? since : Math.max(listeningSince, lastAccept);
    until = listeningSince == null ? Long.MAX_VALUE : since;
    isAbandoned =
        own.isAnothersWithout(CLOSED_BIT, since - KEPT_NANOS)
            || theirs.isAnothersWithout(CLOSED_BIT, since - KEPT_NANOS);
    if (!isAbandoned) {
      own.claim(id, since);
    } else if (listeningSince != null) {
      host.turnedAway().set(alias, since);
    }
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  void abandon() {
    if (!isAbandoned) {
      isAbandoned = true;
      own.release(id);
    }
  }

  /** Whether the other end is here now. */
  boolean isPaired() {
    if (isAbandoned) {
      return false;
    }
    long sender = peer != 0 ? peer : theirs.ownerBetween(after, until);
    if (!own.isOf(id) || (sender != 0 && !theirs.isOf(sender))) {
      abandon();
      return false;
    }
    if (peer == 0 && sender != 0) {
      peerSince = theirs.since();
      peer = sender;
    }
    return sender != 0;
  }

  /** The other end's id, or 0 if they have not been paired. */
  long peer() {
    return peer;
  }

  boolean hasPeerSince(long time) {
    return peer != 0 && peerSince == time;
  }

  void put(Notice notice) {
    board.put(id + notice.sequence(), notice.write(ByteBuffer.allocate(notice.size())).array());
  }

  /** Says that the notices that have been put are all that there are for the bytes up to here. */
  void vouch(long notices, long end) {
    long bytesEnd = end > Notice.END_OF_BYTES ? ownHead >>> COUNT_BITS : end;
    long head = bytesEnd << COUNT_BITS | (notices & COUNT_MASK);
    if (own.moveHead(id, ownHead, head)) {
      ownHead = head;
    } else {
      abandon();
    }
  }

  /** Once both ends have, another connection may take their place. */
  void close() {
    own.moveHead(id, ownHead, ownHead | CLOSED_BIT);
  }

  /** Returns how many notices the sender has put, as far as is known. */
  private long readHead() {
    long head = theirs.head(peer);
    theirHead = theirs.isOf(peer) ? head : theirHead;
    return sought + ((theirHead - sought) & COUNT_MASK);
  }

  private @Nullable Notice get(long sequence) {
    byte[] bytes = board.get(peer + sequence);
    return bytes == null ? null : Notice.read(ByteBuffer.wrap(bytes));
  }

  @Override
  public @Nullable Notice takeBefore(long position) {
    long count = readHead();
    if (upcoming == null) {
      sought = Math.max(sought, count - MOST_SOUGHT);
    }
    while (upcoming == null && sought < count) {
      upcoming = get(sought++);
    }
    if (upcoming == null || upcoming.start() >= position) {
      return null;
    }
    taken = upcoming;
    upcoming = null;
    return taken;
  }

  @Override
  public boolean cover(long position) {
    if (taken == null || position > Notice.END_OF_BYTES) {
      return taken != null && position <= taken.end();
    }
    boolean noneIsMissing = taken.sequence() + 1 == (upcoming == null ? sought : sought - 1);
    long beyond = ((theirHead >>> COUNT_BITS) - position) << COUNT_BITS;
    return noneIsMissing && beyond >= 0 && theirs.isOf(peer);
  }

  @Override
  public boolean haveClose() {
    Notice last = get(readHead() - 1);
    return last != null && last.end() == Notice.CLOSED;
  }
}
