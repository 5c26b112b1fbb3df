package io.cutwatch.agent.notices;

import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells whether a peer needs a new stamp. Stamps themselves cannot, since two processes that answer
 * each other raise each other's clocks for ever.
 *
 * <p>It is a vector clock that counts only what a verdict can depend on. Each life of a process is
 * two <b>origins</b>: an even one counts its changes of flags, and the next its doubts. A count
 * rises after the probe has the event, and is read before a stamp is taken, so a stamp always has
 * what its counts claim.
 */
final class News {
  static final int MOST_LISTED = 64;
  private static final int MOST_KNOWN = 1024;

  private final Probe probe;
  private final long id = ThreadLocalRandom.current().nextLong() << 1;

  /** The start of a life is a change too. */
  private final AtomicLong changes = new AtomicLong(1);

  private final AtomicLong doubts = new AtomicLong();

  /** Of other processes, with the latest to rise last. */
  private final List<Count> heard = new ArrayList<>();

  private volatile long edition;
  private long lastForgotten;

  private record Count(long origin, long value, long source, long edition) {
    boolean isKnownTo(long process) {
      return source == process || (origin & ~1) == process;
    }
  }

  /** What one connection has been told. */
  static final class Told {
    /** The process at the other end, once it has been heard. */
    volatile long peer;

    private long changes;
    private long doubts;
    private long edition;

    /** Nothing up to this edition calls for a stamp, though doubts may be waiting for one. */
    private long checked;

    void set(Told other) {
      changes = other.changes;
      doubts = other.doubts;
      edition = other.edition;
    }
  }

  News(Probe probe) {
    this.probe = probe;
  }

  void countChange() {
    changes.incrementAndGet();
  }

  void countDoubt() {
    doubts.incrementAndGet();
  }

  /**
   * @param withDoubts whether a doubt is news, as it is to a reader that would record none itself
   */
  boolean isDue(Told told, boolean withDoubts) {
    return changes.get() != told.changes
        || (withDoubts && doubts.get() != told.doubts)
        || (edition != (withDoubts ? told.edition : told.checked)
            && hasHeardNews(told, withDoubts));
  }

  private synchronized boolean hasHeardNews(Told told, boolean withDoubts) {
    if (lastForgotten > told.edition) {
      return true;
    }
    for (int i = heard.size() - 1; i >= 0 && heard.get(i).edition > told.edition; i--) {
      if (!heard.get(i).isKnownTo(told.peer) && (withDoubts || (heard.get(i).origin & 1) == 0)) {
        return true;
      }
    }
    told.checked = edition;
    told.edition = withDoubts ? edition : told.edition;
    return false;
  }

  Tidings tell(Told told) {
    var list = new CountList();
    long ownChanges = changes.get();
    long ownDoubts = doubts.get();
    if (ownChanges != told.changes) {
      list.add(id, ownChanges);
    }
    if (ownDoubts != told.doubts) {
      list.add(id + 1, ownDoubts);
    }
    told.changes = ownChanges;
    told.doubts = ownDoubts;
    boolean isListed = edition == told.edition || listHeard(told, list);
    return new Tidings(
        id, Arrays.copyOf(list.words, isListed ? list.size : 0), isListed, probe.stamp());
  }

  private synchronized boolean listHeard(Told told, CountList list) {
    boolean isWhole = lastForgotten <= told.edition;
    for (int i = heard.size() - 1; isWhole && i >= 0 && heard.get(i).edition > told.edition; i--) {
      if (!heard.get(i).isKnownTo(told.peer)) {
        list.add(heard.get(i).origin, heard.get(i).value);
        isWhole = list.size <= 2 * MOST_LISTED;
      }
    }
    told.edition = edition;
    told.checked = edition;
    return isWhole;
  }

  /** News that no list has told of is passed on as a change of this process. */
  void hear(Tidings tidings, boolean followsALoss) {
    boolean hasUnlisted = followsALoss || !tidings.isListed();
    if (hasUnlisted) {
      probe.accept(tidings.stamp());
      countChange();
    }
    if (tidings.counts().length > 0) {
      merge(tidings, hasUnlisted);
    }
  }

  private synchronized void merge(Tidings tidings, boolean wasAccepted) {
    boolean isAccepted = wasAccepted;
    for (int i = 0; i < tidings.counts().length; i += 2) {
      long origin = tidings.counts()[i];
      long value = tidings.counts()[i + 1];
      int at = heard.size() - 1;
      while (at >= 0 && heard.get(at).origin != origin) {
        at--;
      }
      if ((origin & ~1) == id || (at >= 0 && heard.get(at).value >= value)) {
        continue;
      }
      if (!isAccepted) {
        probe.accept(tidings.stamp());
        isAccepted = true;
      }
      if (at >= 0) {
        heard.remove(at);
      } else if (heard.size() == MOST_KNOWN) {
        lastForgotten = heard.remove(0).edition;
      }
      long next = edition + 1;
      heard.add(new Count(origin, value, tidings.process(), next));
      edition = next;
    }
  }

  private static final class CountList {
    long[] words = new long[4];
    int size;

    void add(long origin, long value) {
      words = size < words.length ? words : Arrays.copyOf(words, 2 * size);
      words[size++] = origin;
      words[size++] = value;
    }
  }
}
