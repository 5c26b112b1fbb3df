package io.cutwatch.checker.base;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one history in a cut has heard of suspects: the points whose records are lost. Its prelude
 * keeps each receive by which it first came to follow one. So a later search still finds the
 * suspects behind a start, and can still show that an end follows them.
 */
final class LossesHeard {
  /**
   * Of each other history's latest suspects. Losses that never stop must not fill the preludes. The
   * first news is kept too, so a search from whatever follows any suspect still gets to its
   * history.
   */
  private static final int MAX_KEPT = 8;

  /** The history follows a suspect from its own time {@code since}. Offset 0 is no receive. */
  private record News(long suspectTime, long since, long offset) {}

  /** By the history that the suspects are in, oldest first. */
  private final Map<LossesHeard, List<News>> heard = new HashMap<>();

  /** By sender, its {@link #version} when all that it knew was last taken in. */
  private final Map<LossesHeard, Long> takenIn = new HashMap<>();

  private long version;
  private long lastNews;
  private long untracedThrough;

  /** The history's own event at this time is the last that a gap dropped. */
  void addOwn(long time) {
    learn(this, time, time, 0);
  }

  /** The receive that ends at this offset names a time that is lost, or that a gap dropped. */
  void heardLost(LossesHeard sender, long sentAt, long heardAt, long offset) {
    learn(sender, sentAt, heardAt, offset);
  }

  /** A direct stamp stands for all that its sender had heard. */
  void heardDirect(LossesHeard sender, long sentAt, long heardAt, long offset) {
    if (sender.version == 0 || sender.version == takenIn.getOrDefault(sender, 0L)) {
      return;
    }
    sender.heard.keySet().forEach(o -> learn(o, sender.latest(o, sentAt), heardAt, offset));
    if (sentAt >= sender.lastNews) {
      takenIn.put(sender, sender.version);
    }
  }

  /** An entry of a vector stamp stands for its own history alone. */
  void heardEntry(LossesHeard sender, long sentAt, long heardAt, long offset) {
    if (sender.version > 0) {
      learn(sender, sender.latest(sender, sentAt), heardAt, offset);
    }
  }

  /** The origin's latest suspect that this history followed at this time, or 0. */
  private long latest(LossesHeard origin, long time) {
    List<News> all = heard.getOrDefault(origin, List.of());
    int index = all.size() - 1;
    while (index >= 0 && all.get(index).since > time) {
      index--;
    }
    return index < 0 ? 0 : all.get(index).suspectTime;
  }

  private void learn(LossesHeard origin, long suspectTime, long since, long offset) {
    if (suspectTime > latest(origin, Long.MAX_VALUE)) {
      List<News> all = heard.computeIfAbsent(origin, unheard -> new ArrayList<>());
      all.add(new News(suspectTime, since, offset));
      if (origin != this && all.size() > 1 + MAX_KEPT) {
        origin.untracedThrough = Math.max(origin.untracedThrough, all.remove(1).suspectTime);
      }
      lastNews = since;
      version++;
    }
  }

  /** No prelude will have this history's news. Returns whether it had any. */
  boolean leaveOut() {
    for (LossesHeard origin : heard.keySet()) {
      origin.untracedThrough = Math.max(origin.untracedThrough, latest(origin, Long.MAX_VALUE));
    }
    return !heard.isEmpty();
  }

  /** The latest of this history's suspects whose news some prelude leaves out, or 0. */
  long untracedThrough() {
    return untracedThrough;
  }

  /** Where the receives to keep end, in ascending order. */
  long[] receives() {
    return heard.values().stream().flatMap(List::stream).mapToLong(News::offset).sorted().toArray();
  }
}
