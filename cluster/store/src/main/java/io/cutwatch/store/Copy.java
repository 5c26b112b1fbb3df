package io.cutwatch.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a store has and knows of one history. Only {@link #report} is for other threads. */
final class Copy {
  static final long UNDAMAGED = Long.MAX_VALUE;

  final StoredRun run;
  final long history;
  final Contents contents;
  final Sightings sightings = new Sightings();

  /** What the connected peers say that they hold. Change it through the methods here. */
  final List<Peer.Claim> claims = new ArrayList<>(2);

  /** The links that hear at once when more is held. */
  Announcer.Subscription[] listeners = {};

  /** The length that is safe in the log or the file. */
  long synced;

  long confirmed;

  /** The start of the first block of the file that is known to be damaged. */
  long damagedAt = UNDAMAGED;

  boolean belongsHere;
  boolean awaitingLog;

  // For the repairer.
  long shippedAtMillis = Long.MIN_VALUE;
  long fetchAgainAtMillis;
  long expectedLength;
  long behindSinceMillis = Long.MAX_VALUE;

  private Peer.@Nullable Claim longest;
  private long longestClaim;
  private long secondClaim;
  private long reportedLength;
  private long reportedAliveMicros;

  Copy(StoredRun run, long history, HistoryFile file) {
    this.run = run;
    this.history = history;
    this.contents = new Contents(file);
  }

  /**
   * Gives up the bytes that its run has trimmed, and counts them as held even if it never had them.
   * Returns false if there are none.
   */
  boolean startWhereTrimmed() {
    long start = run.starts.getOrDefault(history, 0L);
    if (start <= contents.file.start()) {
      return false;
    }
    contents.file.startAt(start);
    if (contents.filed().length() <= start) {
      contents.setFiled(new HistoryFile.Extent(start, 0));
      damagedAt = UNDAMAGED;
    }
    damagedAt = Math.max(damagedAt, start);
    synced = Math.max(synced, start);
    confirmed = Math.max(confirmed, start);
    return true;
  }

  /** The length that this store vouches for. */
  long held() {
    return Math.min(synced, damagedAt);
  }

  /** The first byte that is not here, synced or not. */
  long firstMissing() {
    return Math.min(contents.length(), damagedAt);
  }

  long longestClaim() {
    return longestClaim;
  }

  /** The length that two stores hold, this one included. */
  long heldTwice() {
    return Math.max(secondClaim, Math.min(longestClaim, held()));
  }

  void setClaim(Peer.Claim claim, long held) {
    boolean fell = held < claim.held;
    claim.held = held;
    if (fell) {
      recountClaims();
    } else {
      count(claim);
    }
  }

  void removeClaim(Peer.Claim claim) {
    claims.remove(claim);
    recountClaims();
  }

  private void recountClaims() {
    longest = null;
    longestClaim = 0;
    secondClaim = 0;
    claims.forEach(this::count);
  }

  private void count(Peer.Claim claim) {
    if (claim != longest) {
      secondClaim = Math.max(secondClaim, Math.min(longestClaim, claim.held));
      longest = claim.held > longestClaim ? claim : longest;
    }
    longestClaim = Math.max(longestClaim, claim.held);
  }

  void addListener(Announcer.Subscription listener) {
    listeners = Arrays.copyOf(listeners, listeners.length + 1);
    listeners[listeners.length - 1] = listener;
  }

  void removeListener(Announcer.Subscription listener) {
    listeners =
        Arrays.stream(listeners)
            .filter(other -> other != listener)
            .toArray(Announcer.Subscription[]::new);
  }

  /**
   * Loads its fields into the processor's cache, which is cold again at each tick. A short loop of
   * these calls ahead of the real work has many loads under way at once, where the work itself
   * would wait for each in turn. Hand the sum to {@link Catalog#touched}.
   */
  long touch() {
    return history
        + fetchAgainAtMillis
        + reportedAliveMicros
        + listeners.length
        + contents.length()
        + sightings.touch();
  }

  /** Brings what readers see up to date, and tells the listener of any change. */
  void publish(GrowthListener listener) {
    long length = Math.min(confirmed, firstMissing());
    long aliveMicros = sightings.latestWithin(length);
    if (length != reportedLength || aliveMicros != reportedAliveMicros) {
      boolean shrank = length < reportedLength;
      synchronized (this) {
        reportedLength = length;
        reportedAliveMicros = aliveMicros;
      }
      if (!shrank) {
        report(listener);
      }
    }
  }

  void report(GrowthListener listener) {
    long length;
    long aliveMicros;
    synchronized (this) {
      length = reportedLength;
      aliveMicros = reportedAliveMicros;
    }
    if (length > 0) {
      listener.historyGrew(run.name, history, length, aliveMicros);
    }
  }

  synchronized long readable() {
    return reportedLength;
  }

  /** The last sighting that readers were told of. It holds for the confirmed length too. */
  long aliveMicros() {
    return reportedAliveMicros;
  }
}
