package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One matcher's way through the pages' {@link ChangeList}s: the places of the entries that it
 * follows and has yet to pass. The getters describe the entry that {@link #next} last reached.
 */
public final class ChangeCursor {
  private static final int FIRST_PLACES = 16;
  private static final int PLACES_AHEAD = 32;

  /** So many unread places mean that the matcher has stopped, and will have to scan. */
  private static final int MAX_PLACES = 1 << 17;

  private static final long[] NO_WORDS = {};

  private final PageRing ring;
  private final HeapAllowance.Lease heap;
  private final Runnable wake;
  final List<Runnable> unfollowers = new ArrayList<>();

  private long[] places = NO_WORDS;
  private boolean[] areDivided = {};
  private int size;
  private int share;
  private int shares = 1;
  private long leastPlace = Long.MAX_VALUE;
  private long unread;
  private long textBytes;
  private long latestTime;
  private long wokenAtStep = -1;

  private int nextPlace;
  private int loadedPlaces;
  private long[] frame = NO_WORDS;
  private int entry;
  private int leftInRun;
  private boolean isRunDivided;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  ChangeCursor(PageRing ring, HeapAllowance.Lease heap, Runnable wake) {
    this.ring = ring;
    this.heap = heap;
    this.wake = wake;
  }

  /** While no shard runs. */
  void add(long step, long place, boolean isDivided, long latest, int textWords) {
    if (wokenAtStep != step) {
      wokenAtStep = step;
      wake.run();
    }
    latestTime = Math.max(latestTime, latest);
    if (hasMissed() || (size == places.length && !resize(Math.max(FIRST_PLACES, 2 * size)))) {
      leastPlace = PageRing.GONE;
      return;
    }
    areDivided[size] = isDivided;
    places[size++] = place;
    leastPlace = Math.min(leastPlace, place);
    unread += PageRing.count(place);
    textBytes += (long) Long.BYTES * textWords;
  }

  private boolean resize(int length) {
    boolean granted = length <= MAX_PLACES && heap.hold((Long.BYTES + 1L) * length);
    places = granted ? Arrays.copyOf(places, length) : places;
    areDivided = Arrays.copyOf(areDivided, places.length);
    return granted;
  }

  /** Whether an entry that it has not passed is gone. Only {@link #passAll} helps then. */
  public boolean hasMissed() {
    return !ring.has(leastPlace);
  }

  /** No entry has a higher Lamport time, not even one that is gone. */
  public long latestTime() {
    return latestTime;
  }

  /** From now on it passes over the divided flags' keys of other shares, without a look at them. */
  public void keepTo(int ownShare, int ofShares) {
    share = ownShare;
    shares = ofShares;
  }

  private boolean isOwn(long[] words, int at) {
    return ChangeList.restOfRouteAt(words, at) % shares == share;
  }

  /** How many entries {@link #next} will reach. None may have been missed. */
  public long unread() {
    long others = 0;
    for (int i = shares == 1 ? size : 0; i < size; i++) {
      long[] words = ring.frame(places[i]);
      int at = PageRing.offset(places[i]);
      for (int left = areDivided[i] ? PageRing.count(places[i]) : 0; left > 0; left--, at++) {
        others += isOwn(words, at) ? 0 : 1;
      }
    }
    return unread - others;
  }

  /** Of the unread entries' keys. */
  public long textBytes() {
    return textBytes;
  }

  /** Goes before the first entry that it has not passed. */
  public void rewind() {
    nextPlace = 0;
    loadedPlaces = 0;
    leftInRun = 0;
    frame = NO_WORDS;
  }

  public void passAll() {
    if (places.length > Math.max(FIRST_PLACES, 8 * size)) {
      resize(places.length / 2);
    }
    size = 0;
    leastPlace = Long.MAX_VALUE;
    unread = 0;
    textBytes = 0;
    rewind();
  }

  /** It follows nothing from now on. */
  public void close() {
    unfollowers.forEach(Runnable::run);
    unfollowers.clear();
    passAll();
    resize(0);
  }

  /** Moves on to the next entry, or returns false if there is none. */
  public boolean next() {
    boolean found = nextOfAnyShare();
    while (found && isRunDivided && !isOwn(frame, entry)) {
      found = nextOfAnyShare();
    }
    return found;
  }

  private boolean nextOfAnyShare() {
    if (leftInRun > 0) {
      leftInRun--;
      entry++;
      return true;
    }
    if (nextPlace == size) {
      return false;
    }
    if (nextPlace == loadedPlaces) {
      loadAhead();
    }
    isRunDivided = shares > 1 && areDivided[nextPlace];
    long place = places[nextPlace++];
    frame = ring.frame(place);
    entry = PageRing.offset(place);
    leftInRun = PageRing.count(place) - 1;
    return true;
  }

  /** The events lie far apart. In loops of their own, the cache misses overlap. */
  private void loadAhead() {
    loadedPlaces = Math.min(size, nextPlace + PLACES_AHEAD);
    long sum = 0;
    for (int i = nextPlace; i < loadedPlaces; i++) {
      sum += ring.touch(places[i], PageRing.count(places[i]));
    }
    for (int i = nextPlace; i < loadedPlaces; i++) {
      long[] words = ring.frame(places[i]);
      int at = PageRing.offset(places[i]);
      for (int left = PageRing.count(places[i]); left > 0; left--, at++) {
        if (shares == 1 || !areDivided[i] || isOwn(words, at)) {
          EventRow event = ChangeList.eventAt(words, at);
          sum += event.time() + event.detail();
        }
      }
    }
    touched = sum;
  }

  public int timeline() {
    return ChangeList.timelineAt(frame, entry);
  }

  /** Good until the index next reads. */
  public EventRow event() {
    return ChangeList.eventAt(frame, entry);
  }
}
