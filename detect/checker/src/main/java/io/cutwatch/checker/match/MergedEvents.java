package io.cutwatch.checker.match;

import io.cutwatch.checker.index.ChangeLog;
import io.cutwatch.checker.index.ChangeLogs;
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

    /** The position of its first event of interest in the logs that are being followed. */
    long firstLogged = Long.MAX_VALUE;

    Feed(int number, FirstRaise first) {
      this.number = number;
      timeline = first.timeline();
      cursor = EventCursor.after(timeline, first.time() - 1);
    }
  }

  private static final class Subscription {
    final int flag;
    final ChangeLog log;
    long next;

    Subscription(int flag, ChangeLog log) {
      this.flag = flag;
      this.log = log;
      next = log.end();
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

  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Feed> logged = new ArrayList<>();
  private long followedVersion = -1;
  private int firstRaisesSeen;

  MergedEvents(Shard shard, BitSet flags, Share share, boolean byWall) {
    this.share = share;
    this.byWall = byWall;
    run = shard.run();
    effort = shard.effort();
    this.flags = flags;
    subscribe(FlagNames.NONE);
    flags.stream().forEach(this::subscribe);
  }

  private void subscribe(int flag) {
    for (int bucket = 0; bucket < ChangeLogs.BUCKETS; bucket++) {
      if (share.needsBucket(flag, bucket)) {
        subscriptions.add(new Subscription(flag, run.changes().follow(flag, bucket)));
      }
    }
  }

  /** Notices what has been read since the last call. */
  void poll(Watermark watermark) {
    if (!early.isEmpty()) {
      for (int waiting : early.removeAll()) {
        queue(feeds.get(waiting), watermark);
      }
    }
    followLogs();
  }

  /** Afterwards, a feed that is not queued has no event of interest that has been read. */
  private void followLogs() {
    if (followedVersion == run.changes().version()) {
      return;
    }
    boolean missed = followedVersion < 0;
    followedVersion = run.changes().version();
    addFeeds(run.firstRaises().size());
    for (Subscription subscription : subscriptions) {
      missed |= subscription.next < subscription.log.first();
      follow(subscription);
    }
    for (Feed feed : missed ? feeds : logged) {
      feed.cursor.skipThrough(missed ? 0 : feed.firstLogged - 1);
      feed.firstLogged = Long.MAX_VALUE;
      if (!feed.queued && seek(feed)) {
        queue(feed, run.watermark());
      }
    }
    logged.clear();
  }

  private void follow(Subscription subscription) {
    ChangeLog log = subscription.log;
    for (long entry = Math.max(subscription.next, log.first()); entry < log.end(); entry++) {
      Feed feed = feedOf(log.timeline(entry));
      if (feed != null && !feed.queued && share.needs(subscription.flag, log.keyRoute(entry))) {
        if (feed.firstLogged == Long.MAX_VALUE) {
          logged.add(feed);
        }
        feed.firstLogged = Math.min(feed.firstLogged, log.position(entry));
      }
    }
    subscription.next = log.end();
  }

  private @Nullable Feed feedOf(int timeline) {
    return timeline < byTimeline.length ? byTimeline[timeline] : null;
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
    followLogs();
    Feed feed = feedOf(timeline.number());
    return feed == null || !feed.queued ? timeline.known() : feed.cursor.through();
  }

  boolean isDrained() {
    return ready.isEmpty() && early.isEmpty() && followedVersion == run.changes().version();
  }

  long eventsBehind() {
    return feeds.stream()
        .filter(feed -> feed.queued)
        .mapToLong(feed -> feed.timeline.eventsAfter(feed.nextTime - 1))
        .sum();
  }

  void save(Saver out) {
    followLogs();
    feeds.stream().filter(feed -> !feed.queued).forEach(feed -> feed.cursor.skipAll());
    out.put(firstRaisesSeen);
    feeds.forEach(feed -> feed.cursor.save(out));
  }

  void load(Loader in) {
    addFeeds(in.nextInt());
    feeds.forEach(feed -> feed.cursor.load(in));
  }
}
