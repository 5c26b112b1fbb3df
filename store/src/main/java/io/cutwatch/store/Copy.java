package io.cutwatch.store;

import java.util.ArrayList;
import java.util.List;

/** What a store has and knows of one history. Only {@link #report} is for other threads. */
final class Copy {
  static final long UNDAMAGED = Long.MAX_VALUE;

  final StoredRun run;
  final long history;
  final Contents contents;
  final Sightings sightings = new Sightings();

  /** What the connected peers say that they hold. */
  final List<Peer.Claim> claims = new ArrayList<>(2);

  /** The links that hear of this copy. */
  final List<Announcer.Subscription> subscriptions = new ArrayList<>(3);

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

  private long reportedLength;
  private long reportedAliveMicros;

  Copy(StoredRun run, long history, HistoryFile file) {
    this.run = run;
    this.history = history;
    this.contents = new Contents(file);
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
    long longest = 0;
    for (int i = 0; i < claims.size(); i++) {
      longest = Math.max(longest, claims.get(i).held);
    }
    return longest;
  }

  /** The length that two stores hold, this one included. */
  long heldTwice() {
    long longest = held();
    long second = 0;
    for (int i = 0; i < claims.size(); i++) {
      long held = claims.get(i).held;
      second = Math.max(second, Math.min(longest, held));
      longest = Math.max(longest, held);
    }
    return second;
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
