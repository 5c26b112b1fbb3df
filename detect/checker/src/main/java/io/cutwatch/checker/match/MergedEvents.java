package io.cutwatch.checker.match;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The events of all processes that can change some flags, merged in Lamport order or by the wall
 * clock. The order matters only for speed: it should be the one in which holders take turns.
 */
final class MergedEvents {
  /** A feed rests on an event of no interest after skipping this many, to let others work. */
  private static final int MAX_SKIPS = 1024;

  /** The events of one process, from when it first raised one of the flags. */
  private static final class Feed {
    final int number;
    final Timeline timeline;
    final EventCursor cursor;
    long nextTime;
    long rank;
    boolean queued;

    Feed(int number, FirstRaise first) {
      this.number = number;
      timeline = first.timeline();
      cursor = EventCursor.after(timeline, first.time() - 1);
    }
  }

  private final RunIndex run;
  private final BitSet flags;
  private final Share share;
  private final boolean byWall;
  private final List<Feed> feeds = new ArrayList<>();
  private final Int2ObjectHashMap<Feed> byTimeline = new Int2ObjectHashMap<>();
  private final RankHeap ripe = new RankHeap();
  private final RankHeap unripe = new RankHeap();
  private long polledVersion = -1;
  private int firstRaisesSeen;

  MergedEvents(RunIndex run, BitSet flags, Share share, boolean byWall) {
    this.share = share;
    this.byWall = byWall;
    this.run = run;
    this.flags = flags;
  }

  /** Notices what has been read since the last call. */
  void poll(Ripeness ripeness) {
    if (polledVersion != run.version()) {
      polledVersion = run.version();
      addFeeds(run.firstRaises().size());
      for (Feed feed : feeds) {
        if (!feed.queued && seek(feed)) {
          unripe.add(feed.number, feed.rank);
        }
      }
    }
    if (!unripe.isEmpty()) {
      for (int waiting : unripe.removeAll()) {
        queue(feeds.get(waiting), ripeness);
      }
    }
  }

  private void addFeeds(int firstRaises) {
    while (firstRaisesSeen < firstRaises) {
      FirstRaise first = run.firstRaises().get(firstRaisesSeen++);
      if (flags.get(first.flag()) && !byTimeline.containsKey(first.timeline().number())) {
        Feed feed = new Feed(feeds.size(), first);
        feeds.add(feed);
        byTimeline.put(feed.timeline.number(), feed);
      }
    }
  }

  boolean hasRipe() {
    return !ripe.isEmpty();
  }

  boolean hasUnripe() {
    return !unripe.isEmpty();
  }

  /** Passes the oldest event, a ripe one if there is any. Null if it is of no interest. */
  @Nullable Change take(Ripeness ripeness) {
    Feed feed = feeds.get((ripe.isEmpty() ? unripe : ripe).removeTop());
    EventCursor cursor = feed.cursor;
    Change change = isOfInterest(cursor) ? Change.at(feed.timeline, cursor) : null;
    cursor.skip();
    if (seek(feed)) {
      queue(feed, ripeness);
    }
    return change;
  }

  /** Moves on to an event of interest, and returns whether the feed has an event. */
  private boolean seek(Feed feed) {
    EventCursor cursor = feed.cursor;
    int skips = 0;
    for (; skips < MAX_SKIPS && cursor.hasNext() && !isOfInterest(cursor); skips++) {
      cursor.skip();
    }
    run.effort().spend(skips);
    feed.queued = cursor.hasNext();
    if (feed.queued) {
      feed.nextTime = cursor.time();
      feed.rank = byWall ? cursor.wall() : feed.nextTime;
    }
    return feed.queued;
  }

  private void queue(Feed feed, Ripeness ripeness) {
    // A backlog is read in Lamport order, so only its end settles the wall clock's.
    boolean isRipe =
        (byWall && run.facts().finished())
            ? ripeness.isAllRipe()
            : ripeness.isRipe(feed.timeline, feed.nextTime);
    (isRipe ? ripe : unripe).add(feed.number, feed.rank);
  }

  private boolean isOfInterest(EventCursor event) {
    int flag = event.flag();
    return flag == FlagNames.NONE ? event.clearsFlags() : flags.get(flag) && share.needs(event);
  }

  long through(Timeline timeline) {
    Feed feed = byTimeline.get(timeline.number());
    return feed == null ? timeline.known() : feed.cursor.through();
  }

  boolean isDrained() {
    return ripe.isEmpty() && unripe.isEmpty() && polledVersion == run.version();
  }

  long eventsBehind() {
    return feeds.stream()
        .filter(feed -> feed.queued)
        .mapToLong(feed -> feed.timeline.eventsAfter(feed.nextTime - 1))
        .sum();
  }

  void save(Saver out) {
    out.put(firstRaisesSeen);
    feeds.forEach(feed -> feed.cursor.save(out));
  }

  void load(Loader in) {
    addFeeds(in.nextInt());
    feeds.forEach(feed -> feed.cursor.load(in));
  }
}
