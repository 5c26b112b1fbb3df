package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Summaries;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The causal past of some points: the join of their vector clocks, completed only as far as the
 * questions need. Causes that came by a missing stamp are not seen here: see {@link HiddenCauses}.
 *
 * <p>It scans what each process had heard, newest first, and never below the time in question,
 * since a cause has a lower Lamport time than its effect. No record is scanned twice, and none
 * behind a summary at all. With {@code direct} stamps every sender is scanned in turn; with {@code
 * vector} stamps a point's own history already has its whole clock.
 */
public final class Cone {
  /**
   * How many records of one process are scanned before a newer stretch gets its turn. Short turns
   * find a near cause soonest; but each costs several cache misses, so they grow as a search goes.
   * A turn that has had its first records also ends at twice the depth that the search has come to,
   * or a search over thousands of processes would read far into the past of each.
   */
  private static final int FIRST_TURN_RECORDS = 32;

  private static final int MAX_GROWING_TURNS = 256;
  private static final int TURN_EFFORT = 50;

  private static final int MAX_WITNESSES = 8;

  private final RunIndex run;
  private final Frontier frontier;
  private final Effort effort;
  private final Receives receives;
  private final ScannedPasts pasts;
  private final Patience patience;
  private final int turnsToShare;
  private final long[] witnesses = new long[MAX_WITNESSES];
  private final LongConsumer following = this::follow;
  private final LongConsumer noting = this::note;
  private final ScanQueue unscanned = new ScanQueue();

  /** For each timeline, its latest time found in the cone, and the latest queued for scanning. */
  private long[] reached = {};

  private long[] queued = {};
  private int[] touched = {};
  private int touchedCount;

  /** Those that the cone reaches further into than has been read. */
  private final List<Timeline> dangling = new ArrayList<>();

  private long danglingVersion;
  private long newestPoint;

  private int turns;
  private int unsharedTurns;
  private ScannedPasts.@Nullable Past borrowed;

  /** Anything before this time may be in the cone, by way of records that a spool dropped. */
  private long droppedBefore;

  private @Nullable Timeline awaited;
  private @Nullable LongConsumer explorer;

  /** The cones of one thread may share all of these. */
  Cone(RunIndex run, Effort effort, Receives receives, ScannedPasts pasts, Patience patience) {
    this.patience = patience;
    this.pasts = pasts;
    turnsToShare = run.thresholds().shortcuts().turnsToShare();
    this.receives = receives;
    this.effort = effort;
    this.run = run;
    frontier = run.frontier();
  }

  public void clear() {
    for (int i = 0; i < touchedCount; i++) {
      reached[touched[i]] = 0;
      queued[touched[i]] = 0;
    }
    touchedCount = 0;
    unscanned.clear();
    dangling.clear();
    newestPoint = 0;
    turns = 0;
    droppedBefore = 0;
    unsharedTurns = 0;
    borrowed = null;
  }

  /** For the cone of just this {@link PackedPoint}. Only one that lacks no record is of use. */
  void shareIfCostly(long point) {
    if (unsharedTurns >= turnsToShare) {
      unsharedTurns = 0;
      if (Arrays.equals(reached, queued)) {
        int timeline = PackedPoint.timeline(point);
        long floor = unscanned.topNewest();
        pasts.add(
            new ScannedPasts.Past(timeline, PackedPoint.time(point), reached.clone(), floor),
            borrowed);
      }
    }
  }

  private void borrow(long floor) {
    ScannedPasts.Past past = pasts.bestFor(reached, floor, unscanned.topNewest(), borrowed);
    for (int timeline = 0;
        past != null && past != borrowed && timeline < reached.length;
        timeline++) {
      follow(timeline, past.reached(timeline));
    }
    borrowed = past;
  }

  /** Leaves out what the borrowed past has of a stretch. Returns the time that the rest follows. */
  private long skipBorrowed(int timeline, long after, long newest) {
    long scanned = borrowed == null ? 0 : Math.min(newest, borrowed.reached(timeline));
    if (borrowed == null || scanned <= Math.max(after, borrowed.floor)) {
      return after;
    }
    if (borrowed.floor > after) {
      unscanned.add(timeline, after, borrowed.floor);
    }
    return scanned;
  }

  /** Clears it, and frees what grew with the points that were added. */
  void release() {
    clear();
    unscanned.release();
  }

  /** Whether clearing it and adding the latest points again would free much memory. */
  public boolean isCluttered() {
    return unscanned.size() > 4 * reached.length + 1024;
  }

  /** Adds a point with its past. Only {@link #complete} allows for one that has not been read. */
  public void add(Timeline timeline, long time) {
    refresh();
    if (time > newestPoint) {
      newestPoint = time;
      turns = 0;
    }
    reach(timeline.number(), time);
    enqueue(timeline.number(), time);
  }

  /**
   * Scans a little more, newest first, with no question in mind. Tells {@code found} of each {@link
   * PackedPoint point} that moves the cone further along its timeline. False if nothing was left to
   * scan.
   */
  public boolean explore(LongConsumer found) {
    return explore(found, 0);
  }

  /** The same, but the turn ends at this time, which must be below {@link #scannedAbove}. */
  boolean explore(LongConsumer found, long floor) {
    refresh();
    if (unscanned.topNewest() == 0) {
      return false;
    }
    explorer = found;
    scanNewest(floor);
    explorer = null;
    return true;
  }

  /** Whether the records read so far put this time of the timeline in the cone. */
  public boolean reaches(Timeline timeline, long time) {
    int target = timeline.number();
    refresh();
    if (reached[target] < time && time > frontier.lastHeard(target)) {
      return false;
    }
    int witnessCount = -1;
    while (reached[target] < time && unscanned.topNewest() > time && patience.allowsMore()) {
      if (witnessCount < 0) {
        witnessCount = findWitnesses(target);
      } else {
        scanNewest(time);
      }
      for (int i = 0; i < witnessCount; i++) {
        if (reached[PackedPoint.timeline(witnesses[i])] >= PackedPoint.time(witnesses[i])) {
          follow(target, frontier.lastHeard(target));
        }
      }
    }
    return reached[target] >= time;
  }

  /**
   * A process that fell silent long ago is hard to find by going back. Whoever heard its last word
   * is easy to find, unless that one fell silent too, and so on.
   */
  private int findWitnesses(int target) {
    int count = 0;
    long witness = frontier.lastHearer(target);
    while (count < MAX_WITNESSES && PackedPoint.time(witness) <= newestPoint) {
      int hearer = PackedPoint.timeline(witness);
      if (!run.numbered(hearer).isDirect()) {
        break;
      }
      witnesses[count++] = witness;
      if (frontier.lastHeard(hearer) < PackedPoint.time(witness)) {
        break;
      }
      witness = frontier.lastHearer(hearer);
    }
    return count;
  }

  /** As {@link #reaches}, but says NO only if no missing record could change that. */
  public Answer contains(Timeline timeline, long time) {
    if (reaches(timeline, time)) {
      return Answer.YES;
    }
    if (newestPoint <= run.wholeThrough()) {
      return Answer.NO;
    }
    scanAbove(time);
    return missingAbove(time);
  }

  /** As {@link #reaches}, but LATE if records that are yet to arrive could make it so. */
  public Answer shows(Timeline timeline, long time) {
    if (reaches(timeline, time)) {
      return Answer.YES;
    }
    scanAbove(time);
    for (Timeline unread : dangling) {
      if (reached[unread.number()] > time && !unread.isSpent()) {
        awaited = unread;
        return Answer.LATE;
      }
    }
    return Answer.NO;
  }

  /** Whether it has an unread point of a late history after this time. It stops at the first. */
  boolean hasLatePointAbove(long time) {
    refresh();
    for (int turn = 1; run.watermark().hasLate(); turn *= 2) {
      for (Timeline unread : dangling) {
        if (reached[unread.number()] > time
            && run.watermark().isLate(unread)
            && !unread.isSpent()) {
          awaited = unread;
          return true;
        }
      }
      if (unscanned.topNewest() <= time) {
        break;
      }
      for (int left = turn; left > 0 && unscanned.topNewest() > time; left--) {
        scanNewest(time);
      }
    }
    return false;
  }

  /** Whatever a missing record refers to is older than the record. */
  Answer missingAbove(long time) {
    Answer answer = droppedBefore > time ? Answer.LOST : Answer.NO;
    for (int i = 0; i < dangling.size() && answer != Answer.LOST; i++) {
      Timeline timeline = dangling.get(i);
      if (reached[timeline.number()] > time) {
        answer = timeline.isSpent() ? Answer.LOST : Answer.LATE;
        awaited = timeline;
      }
    }
    return answer;
  }

  /** Of each timeline, its latest point in the cone whose record is missing. The latest first. */
  List<TimedPoint> missingPointsAbove(long time) {
    refresh();
    scanAbove(time);
    List<TimedPoint> missing = new ArrayList<>();
    for (int i = 0; i < touchedCount; i++) {
      Timeline timeline = run.numbered(touched[i]);
      long last = reached[touched[i]];
      last = last > timeline.known() || last <= time ? last : timeline.breaks().lastMissing(last);
      if (last > time) {
        missing.add(TimedPoint.untimed(timeline, last));
      }
    }
    effort.spend(touchedCount);
    missing.sort(Comparator.comparingLong(TimedPoint::time).reversed());
    return missing;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }

  /** The latest time of the timeline that has been found in the cone so far. */
  public long reached(Timeline timeline) {
    return reached(timeline.number());
  }

  long reached(int timeline) {
    refresh();
    return reached[timeline];
  }

  /** Every receive in the cone after this time has been scanned, as far as it has been read. */
  long scannedAbove() {
    refresh();
    return unscanned.topNewest();
  }

  /** Finds all of the cone that can be found, and returns the timelines that it touches. */
  public List<Timeline> complete() {
    refresh();
    scanAbove(0);
    return Arrays.stream(touched, 0, touchedCount).mapToObj(run::numbered).toList();
  }

  private void scanAbove(long time) {
    while (unscanned.topNewest() > time && patience.allowsMore()) {
      scanNewest(time);
    }
  }

  /** Catches up with what has been read since the last question. */
  private void refresh() {
    int timelines = run.all().size();
    if (timelines > reached.length) {
      reached = Arrays.copyOf(reached, Math.max(timelines, reached.length + reached.length / 16));
      queued = Arrays.copyOf(queued, reached.length);
      touched = Arrays.copyOf(touched, reached.length);
    }
    if (danglingVersion != run.version()) {
      danglingVersion = run.version();
      dangling.forEach(timeline -> enqueue(timeline.number(), reached[timeline.number()]));
      dangling.removeIf(timeline -> reached[timeline.number()] <= timeline.known());
    }
  }

  private void reach(int timeline, long time) {
    if (time > reached[timeline]) {
      if (reached[timeline] == 0) {
        touched[touchedCount++] = timeline;
      }
      reached[timeline] = time;
      if (explorer != null) {
        explorer.accept(PackedPoint.of(timeline, time));
      }
    }
  }

  private void note(long heard) {
    reach(PackedPoint.timeline(heard), PackedPoint.time(heard));
  }

  private void follow(long heard) {
    follow(PackedPoint.timeline(heard), PackedPoint.time(heard));
  }

  private void follow(int sender, long time) {
    long before = reached[sender];
    if (time > before) {
      reach(sender, time);
      if (time > frontier.known(sender) && before <= frontier.known(sender)) {
        dangling.add(run.numbered(sender));
      }
      enqueue(sender, time);
    }
  }

  private void enqueue(int timeline, long time) {
    long newest = Math.min(time, frontier.known(timeline));
    if (newest > queued[timeline]) {
      unscanned.add(timeline, queued[timeline], newest);
      queued[timeline] = newest;
    }
  }

  /** Scans the newest stretch for one turn, stopping at the time in question. */
  private void scanNewest(long floor) {
    if (++unsharedTurns % (1 + turnsToShare / 8) == 0) {
      borrow(floor);
    }
    Timeline timeline = run.numbered(unscanned.topTimeline());
    long after = unscanned.topAfter();
    long newest = unscanned.topNewest();
    unscanned.removeTop();
    turns = Math.min(turns + 1, MAX_GROWING_TURNS);
    effort.spend(TURN_EFFORT);
    boolean direct = timeline.isDirect();
    if (direct && newest > run.wholeThrough()) {
      droppedBefore = Math.max(droppedBefore, timeline.breaks().lastMissing(newest));
    }
    int most = FIRST_TURN_RECORDS + 8 * turns;
    after = skipBorrowed(timeline.number(), after, newest);
    if (after == newest
        || (timeline.peerCount() <= most && timeline.heardNothingBeyond(newest, reached))) {
      return;
    }
    receives.read(timeline.number(), Math.max(after, floor), newest, most);
    long previous = 0;
    int next = 0;
    long deep = newest - (newestPoint - newest);
    for (; next < receives.size(); next++) {
      long at = receives.time(next);
      // The entries of one vector clock share a time, and a turn cannot end among them.
      boolean enough = next >= (at < deep ? FIRST_TURN_RECORDS : most) || at <= floor;
      if (at <= after || (enough && at != previous)) {
        break;
      }
      previous = at;
      if (direct) {
        follow(receives.heard(next));
      } else {
        note(receives.heard(next));
      }
    }
    effort.spend(next / 2);
    long rest = receives.time(next);
    if (rest > Math.max(after, floor)) {
      long summarised = timeline.summaries().read(rest, newest, direct ? following : noting);
      rest = summarised == Summaries.NONE ? rest : Math.min(rest, summarised);
    }
    if (rest > after) {
      unscanned.add(timeline.number(), after, rest);
    }
  }
}
