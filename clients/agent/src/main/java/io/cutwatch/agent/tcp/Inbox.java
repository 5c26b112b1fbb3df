package io.cutwatch.agent.tcp;

import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The notices of one connection whose bytes the program has not yet read. Not thread-safe. */
final class Inbox {
  static final int MAX_WAITING = 8192;

  /**
   * What a read has learnt.
   *
   * @param stamp the newest that applies, which says all that the earlier ones did
   * @param isWhole if not, the stamp of the last thing that was read is missing
   */
  record Heard(byte @Nullable [] stamp, int hops, boolean isWhole) {
    static final Heard NOTHING_NEW = new Heard(null, 0, true);
    static final Heard MISSING = new Heard(null, 0, false);
  }

  final Flow flow;
  private final ArrayDeque<Notice> waiting = new ArrayDeque<>(2);
  private @Nullable Notice shutdown;
  private @Nullable Notice close;
  private long sender;
  private long lastStart;
  private long coveredUntil;
  private boolean hasBeenHeard;
  private boolean isClosed;
  private volatile boolean wasHeardFromTheStart;
  private volatile @Nullable Notice offer;
  private volatile @Nullable Notice acceptance;
  private volatile @Nullable SocketAddress agent;

  Inbox(Flow flow) {
    this.flow = flow;
  }

  /** Where the sender's agent takes notices. Any thread may ask. */
  @Nullable SocketAddress agent() {
    return agent;
  }

  /** The latest, if both ends are known to count from the same byte. Any thread may ask. */
  @Nullable Notice offer() {
    return wasHeardFromTheStart ? offer : null;
  }

  /** Any thread may ask. */
  boolean hasAccepted(byte[] token) {
    Notice latest = acceptance;
    return latest != null && Arrays.equals(latest.stamp(), token);
  }

  boolean isFrom(long someSender) {
    return agent != null && sender == someSender;
  }

  /** Until it has been heard, its notices may be of an earlier connection with the same ends. */
  boolean canChangeSender() {
    return !hasBeenHeard;
  }

  void changeSender(long newSender, SocketAddress itsAgent) {
    waiting.clear();
    shutdown = null;
    close = null;
    offer = null;
    lastStart = 0;
    sender = newSender;
    agent = itsAgent;
  }

  int size() {
    return waiting.size();
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    waiting.clear();
  }

  /** A notice that is dropped, or was overtaken, is as one that was lost. */
  void add(Notice notice, boolean hasRoom) {
    if (notice.kind() == Notice.Kind.SHUTDOWN) {
      shutdown = notice;
    } else if (notice.kind() == Notice.Kind.CLOSE) {
      close = notice;
    } else if (notice.kind() == Notice.Kind.ACCEPTANCE) {
      acceptance = notice;
    } else if (notice.kind() == Notice.Kind.OFFER) {
      Notice latest = offer;
      boolean isNewer = latest == null || notice.start() > latest.start();
      offer = isNewer && notice.stamp().length == Frames.TOKEN_BYTES ? notice : latest;
    } else if (hasRoom
        && !isClosed
        && waiting.size() < MAX_WAITING
        && notice.start() >= lastStart) {
      lastStart = notice.start();
      waiting.add(notice);
    }
  }

  /** The program has read this many bytes in all. */
  Heard hearUpTo(long offset) {
    byte[] stamp = null;
    int hops = 0;
    while (!waiting.isEmpty() && waiting.element().start() < offset) {
      Notice notice = waiting.remove();
      stamp = notice.stamp();
      hops = Math.max(hops, notice.hops());
      coveredUntil = notice.end();
      if (notice.start() == 0) {
        wasHeardFromTheStart = true;
      }
    }
    boolean isWhole = offset <= coveredUntil;
    if (stamp == null) {
      return isWhole ? Heard.NOTHING_NEW : Heard.MISSING;
    }
    hasBeenHeard = true;
    return new Heard(stamp, hops, isWhole);
  }

  /** A shutdown explains the end of the stream, but only a close explains a reset. */
  Heard hearEnd(boolean isReset) {
    Notice cause = isReset || shutdown == null ? close : shutdown;
    if (cause == null) {
      return Heard.MISSING;
    }
    int hops = waiting.stream().mapToInt(Notice::hops).reduce(cause.hops(), Math::max);
    hasBeenHeard = true;
    return new Heard(cause.stamp(), hops, true);
  }
}
