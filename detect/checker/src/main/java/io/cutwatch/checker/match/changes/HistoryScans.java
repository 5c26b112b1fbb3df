package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagFilter;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RereadChanges;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Walk;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in the history of each process that has raised one of a share's flags. While the share
 * is behind on a process it <em>scans</em> that history, so the changes wait on disk. Once the scan
 * is level, the process's changes are <em>logged</em>: they come from the index's logs. A scan that
 * has caught up with a rereading <em>follows</em> that: they come from its logs.
 */
final class HistoryScans {
  /** The filter passes over so many events for one unit of effort. */
  private static final int FILTERED_PER_EFFORT = 2;

  // In place of a logged position.
  private static final long FOLLOWING = -3;
  private static final long NO_CURSOR = -2;
  private static final long SCANNING = -1;

  private final Shard shard;
  private final Effort effort;
  private final Walk walk;
  private final Int2ObjectHashMap<Interest> byFlag = new Int2ObjectHashMap<>();
  private final Share share;
  private final EventOrder order;
  private final FlagFilter filter;
  private final List<Timeline> processes = new ArrayList<>();

  // By timeline.
  private EventCursor[] cursors = {};
  private long[] loggedThrough = {};
  private long[] followedThrough = {};
  private long[] nextTimes = {};
  private long[] nextRanks = {};

  // The timelines that are being scanned, by the rank of their next event.
  private final RankHeap ready = new RankHeap();
  private final RankHeap early = new RankHeap();

  private @Nullable RereadChanges followed;
  private int logged;
  private int firstRaisesSeen;

  /** Nothing of interest has been read after this Lamport time, so a scan ends there. */
  private long horizon;

  HistoryScans(Shard shard, List<Interest> interests, Share share, EventOrder order) {
    this.shard = shard;
    interests.forEach(interest -> byFlag.put(interest.flag(), interest));
    this.share = share;
    this.order = order;
    effort = shard.effort();
    walk = new Walk(shard.run(), effort);
    filter = FlagFilter.of(interests.stream().mapToInt(Interest::flag).toArray(), share::bucketsOf);
  }

  /** Notes that the index may have events of interest up to this time. */
  void expectThrough(long time) {
    horizon = Math.max(horizon, time);
  }

  /** Starts to scan each process that has newly raised one of the flags. */
  void addNewProcesses() {
    int known = processes.size();
    addCursors(shard.run().firstRaises().size(), true);
    processes.subList(known, processes.size()).forEach(process -> scanFrom(process.number(), 0));
  }

  /** Finding an old first raise decodes a block, which a scout is spared. */
  private void addCursors(int firstRaises, boolean atFirstRaise) {
    while (firstRaisesSeen < firstRaises) {
      FirstRaise first = shard.run().firstRaises().get(firstRaisesSeen++);
      int timeline = first.timeline().number();
      if (isOfInterest(first) && stateOf(timeline) == NO_CURSOR) {
        if (timeline >= cursors.length) {
          int length = cursors.length;
          cursors = Arrays.copyOf(cursors, timeline + timeline / 2 + 1);
          loggedThrough = Arrays.copyOf(loggedThrough, cursors.length);
          followedThrough = Arrays.copyOf(followedThrough, cursors.length);
          nextTimes = Arrays.copyOf(nextTimes, cursors.length);
          nextRanks = Arrays.copyOf(nextRanks, cursors.length);
          Arrays.fill(loggedThrough, length, cursors.length, NO_CURSOR);
        }
        processes.add(first.timeline());
        cursors[timeline] =
            EventCursor.after(first.timeline(), atFirstRaise ? first.time() - 1 : 0, filter);
        setState(timeline, 0);
      }
    }
  }

  private void setState(int timeline, long state) {
    logged += (state >= 0 ? 1 : 0) - (isLogged(timeline) ? 1 : 0);
    loggedThrough[timeline] = state;
  }

  private long stateOf(int timeline) {
    return timeline < loggedThrough.length ? loggedThrough[timeline] : NO_CURSOR;
  }

  /** Whether the timeline's changes come from the logs. If so, it notes that this one has. */
  boolean acceptLogged(int timeline, long position) {
    long before = stateOf(timeline);
    if (before >= 0) {
      loggedThrough[timeline] = Math.max(before, position);
    }
    return before >= 0;
  }

  /** Scans a timeline from this position on, if its changes have been coming from the logs. */
  void scanFrom(int timeline, long position) {
    if (stateOf(timeline) >= 0) {
      cursors[timeline].skipThrough(position - 1);
      queue(timeline);
    }
  }

  /** Scans every timeline from after its last logged change. */
  void scanAll() {
    processes.forEach(process -> scanFrom(process.number(), stateOf(process.number()) + 1));
  }

  boolean hasLogged() {
    return logged > 0;
  }

  boolean isLogged(int timeline) {
    return stateOf(timeline) >= 0;
  }

  /**
   * Whether the scans have met a rereading beyond this time, and none would have to stay behind it.
   */
  boolean mayFollowAfter(long time) {
    long rebuilt = walk.rebuiltThrough();
    return rebuilt > time
        && rebuilt < horizon
        && hasReady()
        && (early.isEmpty() || nextTimes[early.top()] > rebuilt);
  }

  /** From now on, each scan that is level with the rereading follows it. */
  void follow(RereadChanges reread) {
    followed = reread;
    List.of(ready.removeAll(), early.removeAll())
        .forEach(timelines -> Arrays.stream(timelines).forEach(this::place));
  }

  /** Whether this event of the rereading's logs is one that no scan has given, or will. */
  boolean acceptsFollowed(int timeline, long position) {
    return stateOf(timeline) == FOLLOWING && position > followedThrough[timeline];
  }

  /** All that the rereading has listed so far has been taken from its logs. */
  void passListed(RereadChanges reread) {
    for (int timeline = 0; timeline < loggedThrough.length; timeline++) {
      if (loggedThrough[timeline] == FOLLOWING) {
        followedThrough[timeline] =
            Math.max(followedThrough[timeline], reread.listedPosition(timeline));
        nextTimes[timeline] = Math.max(nextTimes[timeline], reread.listedTime(timeline) + 1);
      }
    }
  }

  boolean hasNothingAfter(long time) {
    return horizon <= time;
  }

  /** Scans each timeline that follows, from its first pending change or else from where it is. */
  void stopFollowing(PendingChanges pending) {
    followed = null;
    walk.beginTurn(true);
    for (int timeline = 0; timeline < loggedThrough.length; timeline++) {
      if (loggedThrough[timeline] == FOLLOWING) {
        Change first = pending.firstOf(timeline);
        cursors[timeline].skipThrough(
            first == null ? followedThrough[timeline] : first.position() - 1);
        queue(timeline);
      }
    }
  }

  /** Looks again at which scans have a ready event. */
  void review() {
    boolean held = shard.absentees() == null && shard.run().watermark().hasLate();
    walk.beginTurn(followed != null || !ready.isEmpty() || (held && !early.isEmpty()));
    if (!early.isEmpty()) {
      for (int timeline : early.removeAll()) {
        place(timeline);
      }
    }
  }

  /** Moves a cursor on to an event of interest, and queues it unless it has run out. */
  private void queue(int timeline) {
    EventCursor cursor = cursors[timeline];
    long from = cursor.passed();
    while (hasMore(cursor) && !isOfInterest(timeline, cursor) && !rests(cursor)) {
      cursor.skip();
    }
    long reached = cursor.hasNext() ? cursor.position() : cursor.passed();
    effort.spend((reached - from) / FILTERED_PER_EFFORT);
    cursor.chargeBlocksTo(effort);
    if (hasMore(cursor)) {
      setState(timeline, SCANNING);
      nextTimes[timeline] = cursor.time();
      nextRanks[timeline] = order.rank(cursor.time(), cursor.wall(), cursor.raises());
      place(timeline);
    } else {
      setState(timeline, 0);
      cursor.skipAll();
    }
  }

  private boolean hasMore(EventCursor cursor) {
    return cursor.hasNext() && cursor.time() <= horizon;
  }

  /** A walk may rest on an event of no interest, or it would run ahead of the pages. */
  private static boolean rests(EventCursor cursor) {
    return cursor.isAtEndOfCopy() && cursor.isFarBehind();
  }

  private void place(int timeline) {
    if (followed != null && nextTimes[timeline] > followed.listedTime(timeline)) {
      loggedThrough[timeline] = FOLLOWING;
      followedThrough[timeline] = cursors[timeline].position() - 1;
    } else {
      (order.isReady(timeline, nextTimes[timeline]) ? ready : early)
          .add(timeline, nextRanks[timeline]);
    }
  }

  private boolean isOfInterest(FirstRaise first) {
    Interest interest = byFlag.get(first.flag());
    return interest != null && interest.covers(first.timeline());
  }

  private boolean isOfInterest(int timeline, EventCursor event) {
    int flag = event.flag();
    if (flag == FlagNames.NONE) {
      return event.clearsFlags();
    }
    Interest interest = byFlag.get(flag);
    return interest != null
        && interest.coversKey(event.keyRoute())
        && share.needs(flag, event.keyRoute())
        && interest.covers(shard.run().numbered(timeline));
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  boolean hasEarly() {
    return !early.isEmpty();
  }

  /** Of the event that {@link #take} would pass. */
  long firstRank() {
    return ready.topRank();
  }

  /**
   * Passes the oldest ready event. Null if it is of no interest, or must wait for the next turn.
   */
  @Nullable Change take() {
    int timeline = ready.top();
    EventCursor cursor = cursors[timeline];
    if (followed == null && cursor.isFarBehind() && !walk.mayReach(nextTimes[timeline])) {
      return null;
    }
    ready.removeTop();
    Change change =
        isOfInterest(timeline, cursor) ? Change.of(shard.run(), timeline, cursor.entry()) : null;
    cursor.skip();
    if (followed != null && followed.endsAt(timeline, cursor.passed())) {
      // A look at the next event would decode a block.
      loggedThrough[timeline] = FOLLOWING;
      followedThrough[timeline] = cursor.passed();
      nextTimes[timeline] = followed.listedTime(timeline) + 1;
    } else {
      queue(timeline);
    }
    return change;
  }

  /** No scan has anything left of this process up to this time. */
  long through(Timeline process) {
    int timeline = process.number();
    if (stateOf(timeline) == FOLLOWING) {
      return Math.min(nextTimes[timeline] - 1, process.known());
    }
    return stateOf(timeline) == SCANNING ? cursors[timeline].through() : process.known();
  }

  /** Whether no scan has anything left in the base's cut. */
  boolean hasPassed(Base base, boolean logsFollowed) {
    return shard.run().firstRaisesIn(base, firstRaisesSeen).noneMatch(this::isOfInterest)
        && processes.stream()
            .map(Timeline::number)
            .allMatch(number -> (logsFollowed && stateOf(number) >= 0) || hasPassed(number, base));
  }

  private boolean hasPassed(int timeline, Base base) {
    return stateOf(timeline) == FOLLOWING
        ? followedThrough[timeline]
            >= base.cutoff(shard.run().numbered(timeline).history()).position()
        : cursors[timeline].hasPassed(base);
  }

  List<Timeline> processes() {
    return processes;
  }

  /** Saves the cursors from which scans would give all that is left, pending changes included. */
  void save(Saver out, PendingChanges pending) {
    out.put(firstRaisesSeen);
    for (Timeline process : processes) {
      Change first = pending.firstOf(process.number());
      EventCursor cursor = cursors[process.number()];
      if (first != null) {
        cursor.skipThrough(first.position() - 1);
      } else if (stateOf(process.number()) == FOLLOWING) {
        cursor.skipThrough(followedThrough[process.number()]);
      } else if (stateOf(process.number()) != SCANNING) {
        cursor.skipAll();
      }
      cursor.save(out);
    }
  }

  /** Call {@link #scanAll} next. */
  void load(Loader in) {
    addCursors(in.nextInt(), shard.absentees() == null);
    processes.forEach(process -> cursors[process.number()].load(in));
  }
}
