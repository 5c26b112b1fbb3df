package io.cutwatch.checker.match;

import io.cutwatch.checker.index.ChangeLog;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  private final Effort effort;
  private final BitSet flags;
  private final Share share;
  private final boolean byWall;
  private final List<Feed> feeds = new ArrayList<>();
  private @Nullable Feed[] byTimeline = {};
  private final RankHeap ready = new RankHeap();
  private final RankHeap early = new RankHeap();

  /** The next entry of the run's log of changes. */
  private long logged = -1;

  private int firstRaisesSeen;

  MergedEvents(Shard shard, BitSet flags, Share share, boolean byWall) {
    this.share = share;
    this.byWall = byWall;
    run = shard.run();
    effort = shard.effort();
    this.flags = flags;
  }

  /** Notices what has been read since the last call. */
  void poll(Watermark watermark) {
    if (!early.isEmpty()) {
      for (int waiting : early.removeAll()) {
        queue(feeds.get(waiting), watermark);
      }
    }
    followLog();
  }

  /** Afterwards, a feed that is not queued has no event of interest that has been read. */
  private void followLog() {
    ChangeLog log = run.changes();
    if (logged == log.end()) {
      return;
    }
    addFeeds(run.firstRaises().size());
    if (logged < log.first()) {
      feeds.forEach(this::wake);
    } else {
      effort.spend((log.end() - logged) / 4);
      for (long entry = logged; entry < log.end(); entry++) {
        int flag = log.flag(entry);
        if (flag == FlagNames.NONE || (flags.get(flag) && share.needs(flag, log.keyRoute(entry)))) {
          wakeAt(feedOf(log.timeline(entry)), log.position(entry));
        }
      }
    }
    logged = log.end();
  }

  private @Nullable Feed feedOf(int timeline) {
    return timeline < byTimeline.length ? byTimeline[timeline] : null;
  }

  private void wakeAt(@Nullable Feed feed, long position) {
    if (feed != null && !feed.queued) {
      feed.cursor.skipThrough(position - 1);
      wake(feed);
    }
  }

  private void wake(Feed feed) {
    if (!feed.queued && seek(feed)) {
      queue(feed, run.watermark());
    }
  }

  private void addFeeds(int firstRaises) {
    while (firstRaisesSeen < firstRaises) {
      FirstRaise first = run.firstRaises().get(firstRaisesSeen++);
      if (flags.get(first.flag()) && feedOf(first.timeline().number()) == null) {
        Feed feed = new Feed(feeds.size(), first);
        feeds.add(feed);
        if (feed.timeline.number() >= byTimeline.length) {
          byTimeline = Arrays.copyOf(byTimeline, 2 * feed.timeline.number() + 1);
        }
        byTimeline[feed.timeline.number()] = feed;
      }
    }
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  boolean hasEarly() {
    return !early.isEmpty();
  }

  /** Passes the oldest event, a ready one if there is any. Null if it is of no interest. */
  @Nullable Change take(Watermark watermark) {
    Feed feed = feeds.get((ready.isEmpty() ? early : ready).removeTop());
    EventCursor cursor = feed.cursor;
    Change change = isOfInterest(cursor) ? Change.at(feed.timeline, cursor) : null;
    cursor.skip();
    if (seek(feed)) {
      queue(feed, watermark);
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
    effort.spend(skips);
    feed.queued = cursor.hasNext();
    if (feed.queued) {
      feed.nextTime = cursor.time();
      feed.rank = byWall ? cursor.wall() : feed.nextTime;
    }
    return feed.queued;
  }

  private void queue(Feed feed, Watermark watermark) {
    // A backlog is read in Lamport order, so only its end settles the wall clock's.
    boolean isReady =
        (byWall && run.facts().finished())
            ? watermark.isAllReady()
            : watermark.isReady(feed.timeline, feed.nextTime);
    (isReady ? ready : early).add(feed.number, feed.rank);
  }

  private boolean isOfInterest(EventCursor event) {
    int flag = event.flag();
    return flag == FlagNames.NONE
        ? event.clearsFlags()
        : flags.get(flag) && share.needs(flag, event.keyRoute());
  }

  long through(Timeline timeline) {
    followLog();
    Feed feed = feedOf(timeline.number());
    return feed == null || !feed.queued ? timeline.known() : feed.cursor.through();
  }

  boolean isDrained() {
    return ready.isEmpty() && early.isEmpty() && logged == run.changes().end();
  }

  long eventsBehind() {
    return feeds.stream()
        .filter(feed -> feed.queued)
        .mapToLong(feed -> feed.timeline.eventsAfter(feed.nextTime - 1))
        .sum();
  }

  void save(Saver out) {
    followLog();
    feeds.stream().filter(feed -> !feed.queued).forEach(feed -> feed.cursor.skipAll());
    out.put(firstRaisesSeen);
    feeds.forEach(feed -> feed.cursor.save(out));
  }

  void load(Loader in) {
    addFeeds(in.nextInt());
    feeds.forEach(feed -> feed.cursor.load(in));
  }
}
